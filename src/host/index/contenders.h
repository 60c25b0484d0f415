// The records of an old disk that a recovery could not order against the pool's copy of their page.
// The page's entry is the pool's copy, and the local record *contends* with it until the guest's
// notes choose; see SwapCache::choose_pages(). A VmState owns them, and only the shard's loop may
// use them.
//
// A contender takes the host's room, but no part of its VM's quota. Nothing reads or moves it.
#pragma once

#include "host/index/page_table.h"

namespace tierswap {

struct Contender {
  PageNo page = 0;
  PageEntry entry;
  bool is_settled = false;  // By a pending change.

  bool operator==(const Contender&) const = default;
};

using Contenders = std::map<uint64_t, Contender>;  // By contender_key(), so in the disk's order.

inline uint64_t contender_key(ExtentId extent, uint32_t offset) {
  return uint64_t{std::to_underlying(extent)} << 32 | offset;
}
inline uint64_t contender_key(PageLocation local) {
  return contender_key(local.extent(), local.offset());
}

}  // namespace tierswap
