#include "check/memory_check.h"

namespace tierswap {

uint64_t HostHolding::budget_bytes() const {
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
  if (host.held_bytes() <= host.budget_bytes()) return {};
  return {{"the memory of guests and the DRAM tier", host.held_bytes(), host.budget_bytes()}};
}

}  // namespace tierswap
