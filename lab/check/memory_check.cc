#include "check/memory_check.h"

#include <algorithm>

namespace tierswap {

uint64_t HostHolding::budget_bytes() const {
  if (cap_bytes > 0) return cap_bytes;
  uint64_t bytes = tier_entitled_bytes;
  for (const GuestHolding& guest : guests) bytes += guest.entitled_bytes;
  return bytes;
}

uint64_t HostHolding::held_bytes() const {
  uint64_t bytes = tier_held_bytes;
  for (const GuestHolding& guest : guests) bytes += guest.held_bytes;
  return bytes;
}

std::vector<Overrun> check_memory(const HostHolding& host) {
  Overrun limit{"the memory of guests and the DRAM tier", host.held_bytes(), host.budget_bytes()};
  if (!host.is_shared) {
    limit = {"the DRAM tier with what guests hold beyond their limits", host.tier_held_bytes,
             host.tier_entitled_bytes};
    for (const GuestHolding& guest : host.guests) {
      limit.bytes += guest.held_bytes - std::min(guest.held_bytes, guest.entitled_bytes);
    }
  }
  if (limit.bytes <= limit.limit) return {};
  return {limit};
}

}  // namespace tierswap
