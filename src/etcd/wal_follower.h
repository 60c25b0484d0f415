// Follows an etcd member's write-ahead log, to give its disk a mark like any other node's. The
// incarnation stands for the member's id, and the commits for the place of its last record.
#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "base/ids.h"
#include "io/linux/fd.h"

namespace tierswap {

// A log's last entry. Raft takes the greater for the newer log.
struct LogEnd {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogEnd&) const = default;
};

class WalFollower {
 public:
  explicit WalFollower(const std::filesystem::path& data) : folder_(data / "member" / "wal") {}

  // Empty while there is no log. What the mark covers is durable.
  std::optional<CommitCounter> counter();
  // As etcd lists it. Zero unless mark() has found a log that says so.
  uint64_t member_id() const;
  // It reads a whole file or more, and is for a member that is stopped.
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
