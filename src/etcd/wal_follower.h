// Reads an etcd member's write-ahead log, to give its disk a commit counter like any other node's.
// The counter's incarnation is a hash of the record that names the log's owner, and its commits are
// the file number and offset of the last record. It only reads and syncs the log, so etcd may be
// running. It is not thread-safe.
#pragma once

#include <optional>

#include "base/ids.h"
#include "etcd/wal.h"

namespace tierswap {

// While etcd runs, the rollback marker lags behind its log. A disk that has reached such a marker
// may still lack writes that were acknowledged, so only a *final* one, from when etcd was stopped,
// confirms a disk. A member's counter names no machine, so that field tells the two apart.
// A marker that release 0.1.0 left has no checksum of the log, so it is not final either.
inline constexpr MachineId kFinalMarker{1};
inline bool is_final(CommitCounter marker) {
  return marker.machine == kFinalMarker && marker.disk_nonce != 0;
}

class WalFollower {
 public:
  explicit WalFollower(std::filesystem::path member) : member_(std::move(member)) {}

  // Empty while there is no log. It syncs the log, so all that the counter covers is durable,
  // unless the disk fails. The counter then moves on all the same: a marker that is ahead of its
  // disk only makes the member catch up, but one that is behind could confirm an old disk.
  std::optional<CommitCounter> counter();
  // Pins the end that counter() has found; see WalFile::pin().
  void pin_end() { file_.pin(file_.next(last_record_)); }
  // For when etcd has stopped: the counter as a final marker, whose nonce is a checksum of the log.
  // Empty unless this is known to be the log's end.
  std::optional<CommitCounter> final_marker();
  // Whether the marker is final, and this very log's.
  bool is_confirmed_by(CommitCounter marker);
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
