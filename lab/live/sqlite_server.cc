// live-sqlite PORT: serves the commands of protocol.h from one table of an in-memory SQLite
// database, on one thread.
#include <err.h>
#include <sqlite3.h>

#include "live/server.h"

namespace tierswap::live {
namespace {

class Table : public Store {
 public:
  Table() {
    sqlite3_open(":memory:", &database_);
    sqlite3_exec(database_, "create table cache(key text primary key, value blob)", {}, {}, {});
    sqlite3_prepare_v2(database_, "select value from cache where key = ?", -1, &get_, {});
    sqlite3_prepare_v2(database_,
                       "insert into cache values(?1, ?2) on conflict do update set value = ?2", -1,
                       &set_, {});
  }

  void get(std::string_view key, std::string& append_to) override {
    sqlite3_bind_text64(get_, 1, key.data(), key.size(), SQLITE_STATIC, SQLITE_UTF8);
    step(get_, SQLITE_ROW);
    const auto* value = static_cast<const char*>(sqlite3_column_blob(get_, 0));
    append_to.append(value, sqlite3_column_bytes(get_, 0));
    sqlite3_reset(get_);
  }

  void set(std::string_view key, std::string_view value) override {
    sqlite3_bind_text64(set_, 1, key.data(), key.size(), SQLITE_STATIC, SQLITE_UTF8);
    sqlite3_bind_blob64(set_, 2, value.data(), value.size(), SQLITE_STATIC);
    step(set_, SQLITE_DONE);
    sqlite3_reset(set_);
  }

 private:
  void step(sqlite3_stmt* statement, int expected) {
    if (sqlite3_step(statement) != expected) errx(EXIT_FAILURE, "%s", sqlite3_errmsg(database_));
  }

  sqlite3* database_ = nullptr;
  sqlite3_stmt* get_ = nullptr;
  sqlite3_stmt* set_ = nullptr;
};

}  // namespace
}  // namespace tierswap::live

int main(int count, char** arguments) {
  if (count != 2) errx(EXIT_FAILURE, "give the port");
  tierswap::live::Table table;
  tierswap::live::serve(std::stoi(arguments[1]), table);
}
