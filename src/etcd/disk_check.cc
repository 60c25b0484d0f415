#include "etcd/disk_check.h"

#include <fmt/core.h>

#include <algorithm>

#include "daemon/files.h"
#include "etcd/database_check.h"
#include "etcd/disk_files.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;
using State = CheckedDisk::State;

constexpr const char* kOldDiskMark = "old";

Result<EtcdDatabase> read_database(const fs::path& file) {
  const Result<Bytes> contents = read_whole(file);
  return contents ? EtcdDatabase::parse(*contents) : fail(contents);
}

// If etcd was stopped as it installed a database from the leader, it goes on with that one.
Result<EtcdDatabase> database_for_start(const fs::path& member, uint64_t snapshot) {
  Result<EtcdDatabase> database = read_database(member / kDatabaseFile);
  if (!database || database->applied >= snapshot) return database;
  return read_database(member / fmt::format("snap/{:016x}.snap.db", snapshot));
}

class DiskCheck {
 public:
  explicit DiskCheck(fs::path member) : member_(std::move(member)) {}

  CheckedDisk run(std::optional<ByteView> database) && {
    read_seal();
    if (const Result<> checked = check_log(); !checked) {
      report(checked.error(), "");
    } else if (const Result<> agrees = check_database(database); !agrees) {
      report(agrees.error(), "the database is damaged: ");
      disk_.has_bad_database = true;
    }
    if (!is_absent(member_ / kOldDiskMark))
      report(State::incomplete, "an earlier start has found that it is old");
    return std::move(disk_);
  }

 private:
  void report(State state, std::string problem) {
    disk_.may_be_torn = false;
    if (state <= disk_.state) return;
    disk_.state = state;
    disk_.problem = std::move(problem);
  }

  void report(const Error& error, const std::string& if_damaged) {
    if (error.code == Code::io) return report(State::unreadable, error.message);
    report(State::damaged, if_damaged + error.message);
  }

  void read_seal() {
    const Result<Bytes> text = read_whole(member_ / kSealFile);
    if (const std::optional<DatabaseSeal> seal = DatabaseSeal::parse(text.value_or(""))) {
      seal_ = *seal;
    } else if (!failed_with(text, Code::not_found)) {
      report(State::incomplete, "the checksum of its database cannot be read");
    }
  }

  Result<> check_log() {
    const Result<LogSurvey> survey = survey_log(member_, [&](uint64_t index, ByteView data) {
      if (index <= seal_.applied) return;
      pb::EtcdRequest request;
      if (!request.ParseFromArray(data.data(), static_cast<int>(data.size())) ||
          !request.has_header())
        request.Clear();
      requests_.push_back({index, std::move(request)});
    });
    if (failed_with(survey, Code::not_found) && is_absent(member_ / kDatabaseFile))
      report(State::empty, survey.error().message);
    if (!survey) return fail(survey);
    disk_.log = survey->log;
    disk_.reached = survey->reached;
    last_missing_ = survey->last_missing;
    if (survey->fault == LogSurvey::Fault::damage)
      return fail(Code::corrupt, "the log is damaged at " + survey->where);
    if (survey->fault == LogSurvey::Fault::hole) {
      const bool is_first_problem = disk_.state == State::whole;
      report(State::incomplete, "the log has a hole at " + survey->where);
      disk_.may_be_torn = is_first_problem;
      disk_.may_hide_entries = survey->may_hide_entries;
    }
    if (last_missing_ > newest_good_snapshot(member_))
      return fail(Code::corrupt, "the log lacks entries that no intact snapshot covers");
    return {};
  }

  // `etcdctl snapshot restore` leaves no seal, and a new log that only lists the members. A
  // member's own log holds a request before its database holds a key.
  bool is_restored_snapshot(const EtcdDatabase& database) const {
    const auto is_request = [](const LoggedRequest& entry) { return entry.request.has_header(); };
    return seal_.applied == 0 && database.revision > seal_.revision &&
           std::ranges::none_of(requests_, is_request);
  }

  Result<> check_database(std::optional<ByteView> copy) {
    const Result<EtcdDatabase> database =
        copy ? EtcdDatabase::parse(*copy) : database_for_start(member_, last_missing_);
    if (!database) return fail(database);
    disk_.seal = {.revision = database->revision,
                  .digest = database->digest_at(database->revision),
                  .applied = database->applied,
                  .term = disk_.log.current_term};
    disk_.peer_urls = database->peer_urls;
    disk_.values = database->value_digests();
    if (database->applied > disk_.log.end.index) {  // etcd would skip the next entries.
      disk_.reached.end.index = std::max(disk_.reached.end.index, database->applied);
      report(State::damaged, "the log lacks entries that the database has applied");
      return {};
    }
    if (database->may_lack_last_commit && database->applied < seal_.applied) {
      // etcd applies those entries again, but the rest cannot be checked.
      report(State::incomplete, "the database is older than its checksum");
      return {};
    }
    if (is_restored_snapshot(*database)) {
      report(State::incomplete, "its database was restored from a snapshot, without its log");
      return {};
    }
    if (Result<> sealed = check_against_seal(*database, seal_); !sealed) return sealed;
    if (last_missing_ > seal_.applied) return {};
    disk_.is_accounted_for = database->compacted <= seal_.revision;
    return check_against_log(*database, seal_, requests_);
  }

  fs::path member_;
  CheckedDisk disk_;
  DatabaseSeal seal_;
  std::vector<LoggedRequest> requests_;
  uint64_t last_missing_ = 0;
};

}  // namespace

CheckedDisk check_disk(const fs::path& member, std::optional<ByteView> database) {
  return DiskCheck(member).run(database);
}

Result<> mark_as_old(const fs::path& member) { return write_file(member / kOldDiskMark, ""); }

Result<> accept_disk(const fs::path& member, const CheckedDisk& disk) {
  ensure(disk.is_usable(), "only a usable disk is accepted");
  drop_unneeded_log_files(member);
  const Result<> sealed = write_file(member / kSealFile, disk.seal.to_text());
  return sealed ? remove_durably(member / kOldDiskMark) : sealed;
}

}  // namespace tierswap
