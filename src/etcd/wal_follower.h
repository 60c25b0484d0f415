// Reads an etcd member's write-ahead log, to give its disk a commit counter like any other node's.
// The counter's incarnation is a hash of the member's id, and its commits are the file number and
// offset of the last record. It only reads and syncs the log, so etcd may be running. It is not
// thread-safe. The format is private to etcd; etcd_log.proto has the part that is read.
#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "base/ids.h"
#include "io/linux/fd.h"

namespace tierswap {

// A log's last entry. Of two logs, Raft regards the one with the greater end as newer.
struct LogEnd {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogEnd&) const = default;
};

class WalFollower {
 public:
  explicit WalFollower(const std::filesystem::path& data) : folder_(data / "member" / "wal") {}

  // Empty while there is no log. It syncs the log, so all that the counter covers is durable.
  std::optional<CommitCounter> counter();
  // The id in etcd's member list. Zero until counter() has found a log that names it.
  uint64_t member_id() const;
  // Reads at least one whole file. Call it only while etcd is stopped.
  LogEnd end() const;

 private:
  std::set<std::string> file_names() const;
  void open_newest_file();
  void skip_to_last_record();

  std::filesystem::path folder_;
  std::string file_name_;
  Fd file_;
  uint64_t file_number_ = 0;
  uint64_t last_record_ = 0;
  std::string identity_;
};

}  // namespace tierswap
