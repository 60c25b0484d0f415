// A page's stored copy, as a thread other than the shard's loop finds and reads it.
#pragma once

#include <functional>
#include <optional>

#include "base/ids.h"
#include "format/packed_page.h"

namespace tierswap {

struct PageCopy {
  PageNo page = 0;
  Version version = Version::none;
  Tier tier = Tier::dram;
  // Where the record lay on local NVM. The length is zero if there is nothing to read there.
  uint64_t offset = 0;
  uint32_t length = 0;
  Bytes record;  // What a pool node has sent for it, not yet verified.
  std::optional<PackedPage> contents;
};

// Waits for a pool node's answer, for a millisecond at most, and passes it on. It is empty if none
// came. A real thread blocks, and the simulator passes the answer on later.
using AwaitRecord = std::move_only_function<void(std::move_only_function<void(Bytes record)>)>;

}  // namespace tierswap
