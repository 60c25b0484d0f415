// The steps by which a pager serves a fault. It stamps the time at which each begins where the
// guest's process can read it, so that a benchmark can tell what each wait was for.
#pragma once

#include <array>
#include <atomic>

#include "base/ids.h"
#include "base/units.h"

namespace tierswap {

enum class FaultStep : uint8_t {
  received,  // The fault thread looks the page up, and chooses prefetches.
  dram_read,
  local_read,
  pool_read,
  handoff,  // The fault thread moves to the guest's core, and then resumes the step before.
  handoff_ended,
  loop,  // The fault waits for the shard's loop.
  prefetch,
  eviction,  // Of the very page.
  write_protect,
  frame,
  room,  // For a frame, while swap-outs wait for free space.
  unpack,
  install,
  installed,  // The guest is woken, but the fault thread may still hold its core.
  woken,      // The same from the loop, which holds no guest's core.
  served,     // The fault thread has done all that it can for the fault.
};

constexpr FaultStep read_from(Tier tier) {
  if (tier == Tier::dram) return FaultStep::dram_read;
  return tier == Tier::local ? FaultStep::local_read : FaultStep::pool_read;
}

// When each step last began, on the monotonic clock. The pager only writes them. Faults that
// overlap overwrite each other's, so they describe a wait only for a guest with one thread.
using FaultStamps = std::array<std::atomic<Time>, 24>;

}  // namespace tierswap
