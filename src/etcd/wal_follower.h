// Reads an etcd member's write-ahead log, to give its disk a commit counter like any other node's.
// The counter's incarnation is a hash of the record that names the log's owner, and its commits are
// the file number and offset of the last record. It only reads and syncs the log, so etcd may be
// running. It is not thread-safe.
#pragma once

#include <optional>

#include "base/ids.h"
#include "etcd/wal.h"

namespace tierswap {

class WalFollower {
 public:
  explicit WalFollower(std::filesystem::path member) : member_(std::move(member)) {}

  // Empty while there is no log. It syncs the log, so all that the counter covers is durable,
  // unless the disk fails. The counter then moves on all the same: a marker that is ahead of its
  // disk only makes the member catch up, but one that is behind could confirm an old disk.
  std::optional<CommitCounter> counter();
  // Zeros until counter() has found a log that names its owner.
  LogOwner owner() const;

 private:
  void open_newest_file();
  void skip_to_last_record();

  std::filesystem::path member_;
  std::string file_name_;
  WalFile file_;
  uint64_t file_number_ = 0;
  uint64_t last_record_ = 0;
  std::string identity_;
};

}  // namespace tierswap
