// Checks what a host's paged guests and its DRAM tier held at one moment against what they may
// hold.
#pragma once

#include "check/limits_check.h"

namespace tierswap {

// A guest that has started. One that has exited holds nothing.
struct GuestHolding {
  uint64_t entitled_bytes = 0;
  uint64_t held_bytes = 0;
};

struct HostHolding {
  bool is_shared = false;  // Otherwise guests may borrow only from the DRAM tier.
  std::vector<GuestHolding> guests;
  uint64_t tier_entitled_bytes = 0;
  uint64_t tier_held_bytes = 0;
  uint64_t cap_bytes = 0;  // If it is set, the host borrows from its machine up to this.

  uint64_t budget_bytes() const;
  uint64_t held_bytes() const;
};

std::vector<Overrun> check_memory(const HostHolding& host);

}  // namespace tierswap
