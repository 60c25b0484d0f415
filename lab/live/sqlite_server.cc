// live-sqlite PORT: serves the commands of protocol.h from one table of an in-memory SQLite
// database, on one thread.
#include <arpa/inet.h>
#include <err.h>
#include <netinet/tcp.h>
#include <sqlite3.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <map>
#include <span>
#include <string>

#include "live/protocol.h"

namespace tierswap::live {
namespace {

class Table {
 public:
  Table() {
    sqlite3_open(":memory:", &database_);
    sqlite3_exec(database_, "create table cache(key text primary key, value blob)", {}, {}, {});
    sqlite3_prepare_v2(database_, "select value from cache where key = ?", -1, &get_, {});
    sqlite3_prepare_v2(database_,
                       "insert into cache values(?1, ?2) on conflict do update set value = ?2", -1,
                       &set_, {});
  }

  // Answers the whole requests at the start of `input`, and returns their size.
  size_t serve(std::string_view input, std::string& output) {
    const size_t available = input.size();
    while (input.size() >= (input.starts_with(kGet) ? kGetBytes : kSetBytes)) {
      const bool reads = input.starts_with(kGet);
      sqlite3_stmt* statement = reads ? get_ : set_;
      sqlite3_bind_text(statement, 1, &input[kGet.size()], kKeyBytes, SQLITE_STATIC);
      if (reads) {
        step(statement, SQLITE_ROW);
        const auto* value = static_cast<const char*>(sqlite3_column_blob(statement, 0));
        output.append(kValue).append(value, sqlite3_column_bytes(statement, 0)).append(kEnd);
      } else {
        sqlite3_bind_blob(statement, 2, &input[kGetBytes + kValue.size()], kValueBytes,
                          SQLITE_STATIC);
        step(statement, SQLITE_DONE);
        output += kDone;
      }
      sqlite3_reset(statement);
      input.remove_prefix(reads ? kGetBytes : kSetBytes);
    }
    return available - input.size();
  }

 private:
  void step(sqlite3_stmt* statement, int expected) {
    if (sqlite3_step(statement) != expected) errx(EXIT_FAILURE, "%s", sqlite3_errmsg(database_));
  }

  sqlite3* database_ = nullptr;
  sqlite3_stmt* get_ = nullptr;
  sqlite3_stmt* set_ = nullptr;
};

int listen_on(uint16_t port) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const int on = 1;
  setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);  // Connections inherit it.
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      listen(listener, SOMAXCONN) != 0) {
    err(EXIT_FAILURE, "cannot listen on port %d", port);
  }
  return listener;
}

// Returns false once the client has gone.
bool serve_connection(int connection, std::string& input, Table& table) {
  static std::array<char, 1 << 16> buffer;
  const ssize_t received = recv(connection, buffer.data(), buffer.size(), 0);
  if (received <= 0) return false;
  std::string output;
  input.erase(0, table.serve(input.append(buffer.data(), received), output));
  return send(connection, output.data(), output.size(), MSG_NOSIGNAL) == std::ssize(output);
}

[[noreturn]] void serve(int listener) {
  const int epoll = epoll_create1(0);
  const auto watch = [&](int socket) {
    epoll_event event{EPOLLIN, {.fd = socket}};
    epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &event);
  };
  watch(listener);
  Table table;
  std::map<int, std::string> inputs;
  for (std::array<epoll_event, 64> ready{};;) {
    const int count = epoll_wait(epoll, ready.data(), ready.size(), -1);
    for (const epoll_event& event : std::span(ready.data(), std::max(count, 0))) {
      const int socket = event.data.fd;
      if (socket == listener) {
        watch(accept(listener, nullptr, nullptr));
      } else if (!serve_connection(socket, inputs[socket], table)) {
        inputs.erase(socket);
        close(socket);
      }
    }
  }
}

}  // namespace
}  // namespace tierswap::live

int main(int count, char** arguments) {
  if (count != 2) errx(EXIT_FAILURE, "give the port");
  tierswap::live::serve(tierswap::live::listen_on(std::stoi(arguments[1])));
}
