// etcd's write-ahead log, as files. The format is private to etcd; etcd_log.proto has the part that
// is used. All of these calls block. `member` is the folder that holds a member's `wal` and `snap`.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <set>

#include "base/units.h"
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
  LogEnd committed{};         // The last entry that the member knows to be committed.

  bool operator==(const LogSummary&) const = default;
};

// A founder's first log has only entries of term 1. All others come from an elected leader.
inline bool has_history(const LogSummary& log) { return log.end.term > 1; }

struct LogSurvey {
  // From the mildest to the gravest. A record that a crash has cut short at the end is no fault.
  enum class Fault : uint8_t {
    none,
    // A sector of zeros, with more behind it. A power cut can leave that in the last write, and so
    // can a failing disk in one that was acknowledged. etcd would end the log there.
    hole,
    damage,
  };

  LogSummary log;  // Up to the first fault.
  Fault fault = Fault::none;
  std::string where;   // Of the first fault.
  LogSummary reached;  // As far as the log shows that it has come, behind any fault too.
  // No entry lies behind the last hole, so that may hide more entries than `reached` counts.
  bool may_hide_entries = false;
  uint64_t last_missing = 0;  // The log has every entry after this one. A snapshot must cover it.
};

// The files that etcd needs to start, except its database, as paths from `member`. They are sorted,
// so the snapshots come before the log.
std::set<std::string> log_files(const std::filesystem::path& member);

// Whether the members on this disk call each other directly, as they did before they had a proxy.
bool is_of_older_release(const std::filesystem::path& member);

// Reads and checks every record. `visit` gets each entry before the first fault, in the order in
// which they were written, and so also those that a later leader has replaced. Fails only if there
// is no log, or a file cannot be read. While etcd is writing, it may see a fault that is not there.
using EntryVisitor = std::function<void(uint64_t index, ByteView data)>;
Result<LogSurvey> survey_log(const std::filesystem::path& member, const EntryVisitor& visit = {});

// The same, but it fails on any fault, and if etcd would lack a snapshot.
Result<LogSummary> summarize_log(const std::filesystem::path& member);

// The index of the newest snapshot whose file is intact, or zero. etcd would start from that one.
uint64_t newest_good_snapshot(const std::filesystem::path& member);

// Deletes the log's files that are not among log_files(). etcd needs nothing in them, but would
// refuse to start if one were damaged.
void drop_unneeded_log_files(const std::filesystem::path& member);

// Rewrites the log as that of `member_id`, up to a hole if it has one. It raises the current term
// to `min_term`, and marks the entries up to `min_commit` as committed. A crash leaves a log that
// etcd refuses, so this is only for a copy.
Result<> adopt_log(const std::filesystem::path& member, uint64_t member_id, uint64_t min_term,
                   uint64_t min_commit = 0);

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
  // Keeps the pages from there on in memory, in place of those of the last call. To append to a
  // page that has left the cache, the kernel reads it, and it would write a misread back.
  void pin(uint64_t offset);

 private:
  uint64_t length(uint64_t offset) const;

  Fd file_;
  mutable bool has_failed_ = false;
  std::shared_ptr<void> pinned_;
};

}  // namespace tierswap
