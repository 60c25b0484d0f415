// What a guest's wait was for. A wait is a sequence of steps with no gaps, so the causes add up to
// the stall.
#pragma once

#include <boost/container/small_vector.hpp>

#include "io/fault_step.h"

namespace tierswap {

enum class WaitCause : uint8_t {
  delivery,
  lookup,
  handoff,
  dram_read,
  local_read,
  pool_read,
  unpack,
  install,
  bookkeeping,
  wake_up,  // Those up to here are part of every fault.

  loop,
  prefetch,
  eviction,
  write_protect,
  frame,
  room,
  unseen_fault,
  minor_fault,
  first_touch,
  free,
  swap_in,
  unfinished,
};

struct WaitCauseName {
  const char* key;
  const char* meaning;
};

// In the same order.
inline constexpr auto kWaitCauses = std::to_array<WaitCauseName>({
    {"delivery", "Trapping, and waking the fault thread"},
    {"lookup", "Finding the page, choosing prefetches"},
    {"handoff", "Moving to the guest's core"},
    {"dram_read", "Reading the DRAM tier"},
    {"local_read", "Reading local NVM"},
    {"pool_read", "Reading the pool"},
    {"unpack", "Decompressing"},
    {"install", "Installing the page"},
    {"bookkeeping", "The fault thread's work after that"},
    {"wake_up", "Waking the guest, and getting its core"},
    {"loop", "Waiting for the shard's loop"},
    {"prefetch", "Waiting for a prefetch in flight"},
    {"eviction", "Waiting for the page's own eviction"},
    {"write_protect", "Write-protect faults"},
    {"frame", "Waiting for a frame"},
    {"room", "Waiting for a frame while NVM is full"},
    {"unseen_fault", "Slow faults that the pager never got"},
    {"minor_fault", "Minor faults, as from access tracking"},
    {"first_touch", "First touches"},
    {"free", "Frees"},
    {"swap_in", "Swap-ins from a disk"},
    {"unfinished", "Waits that never ended"},
});
static_assert(kWaitCauses.size() == std::to_underlying(WaitCause::unfinished) + 1);

// It lasts until the next step begins, or the wait ends.
struct WaitStep {
  WaitCause cause;
  Time began;

  bool operator==(const WaitStep&) const = default;
};
using WaitSteps = boost::container::small_vector<WaitStep, 16>;

// The steps of a fault that lasted from `from` to `until`, as its pager stamped them. For a page
// that was never stored, all but the waits for other work count as the first touch.
WaitSteps steps_of_fault(const FaultStamps& stamps, Time from, Time until, bool is_first_touch);

}  // namespace tierswap
