// Follows a host's demotions by watching its disk reads and its messages, and counts the swap-ins,
// overwrites and frees that fall in each phase of one. This measures coverage; it checks nothing.
#pragma once

#include <map>

#include "host/shard/shard.h"
#include "sim/vm_model.h"

namespace tierswap::sim {

class MoveTracker {
 public:
  MoveTracker(Loop& clock, const Shard& shard) : clock_(clock), shard_(shard) {}

  void on_disk_read(uint64_t offset, uint64_t length, Duration at_least);
  void on_request_to(const std::string& node, ByteView message);
  void on_reply_from(const std::string& node, ByteView message);
  void on_access(VmId vm, PageNo page, Access access);

 private:
  enum class Phase : uint8_t { reading, uploading, switching, cataloguing };
  using Call = std::pair<std::string, uint64_t>;
  struct Move {
    Phase phase;
    Call awaited;
    Time since;
  };

  std::optional<Phase> phase_of(VmId vm, PageNo page) const;

  Loop& clock_;
  const Shard& shard_;
  std::map<ExtentId, Time> read_until_;
  std::map<std::pair<VmId, PageNo>, Move> moves_;
};

}  // namespace tierswap::sim
