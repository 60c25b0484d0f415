// etcd's write-ahead log, as files. The format is private to etcd; etcd_log.proto has the part that
// is used. All of these calls block. `member` is the folder that holds a member's `wal` and `snap`.
#pragma once

#include <filesystem>
#include <set>

#include "io/linux/fd.h"

namespace tierswap {

// That folder's name in the data folder.
inline constexpr const char* kMemberFolder = "member";

// A log's last entry. Of two logs, Raft regards the one with the greater end as newer.
struct LogEnd {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogEnd&) const = default;
};

// The ids under which a log is kept.
struct LogOwner {
  uint64_t member = 0;
  uint64_t cluster = 0;
};

struct LogSummary {
  LogEnd end;
  uint64_t current_term = 0;  // The last term in which the member may have voted or stood.
};

// The files that etcd needs to start, except its database, as paths from `member`. They are sorted,
// so the snapshots come before the log.
std::set<std::string> log_files(const std::filesystem::path& member);

// Whether the members on this disk call each other directly, as they did before they had a proxy.
bool is_of_older_release(const std::filesystem::path& member);

// Reads and checks the log, up to a torn record if there is one. Fails if etcd could not replay it.
// etcd may be running.
Result<LogSummary> summarize_log(const std::filesystem::path& member);

// Rewrites the log as that of `member_id`, and raises its current term to `min_term`. A crash
// leaves a log that etcd refuses, so this is only for a copy.
Result<> adopt_log(const std::filesystem::path& member, uint64_t member_id, uint64_t min_term);

// One file of the log, which etcd may be writing.
class WalFile {
 public:
  WalFile() = default;
  explicit WalFile(const std::filesystem::path& path);

  explicit operator bool() const { return static_cast<bool>(file_); }
  bool has_record(uint64_t offset) const { return length(offset) > 0; }
  uint64_t next(uint64_t offset) const;
  std::string record(uint64_t offset) const;  // A serialized EtcdLogRecord, unless it is torn.
  // A record's length could not be read, so the file may go on beyond what seemed its end.
  bool has_failed() const { return has_failed_; }
  // A failure is ignored: see WalFollower::counter().
  void sync() const { ::fdatasync(file_.get()); }

 private:
  uint64_t length(uint64_t offset) const;

  Fd file_;
  mutable bool has_failed_ = false;
};

}  // namespace tierswap
