// Places a host's swapped pages in tiers with a policy's own ranking, and no I/O. Each tier pushes
// out the coldest of a sample. The log is not modelled, so writes leave out its cleaning.
#pragma once

#include <array>
#include <span>

#include "host/placement/policy.h"
#include "model/swap_log.h"

namespace tierswap {

struct PagedGuest {
  SwapLog log;
  uint32_t pages = 0;
  std::vector<uint32_t> packed_bytes;  // Of sample pages, which the guest's pages take in turn.
};

struct HostSizes {
  uint64_t dram_bytes = 0;
  uint64_t nvm_bytes = 0;
};

struct Score {
  uint64_t minor_faults = 0;
  uint64_t first_touches = 0;
  std::array<uint64_t, 3> demanded{};  // By tier.
  uint64_t prefetched = 0;
  uint64_t prefetches_used = 0;
  uint64_t written_bytes = 0;  // Both copies, for the pool.

  uint64_t faults() const { return first_touches + demanded[0] + demanded[1] + demanded[2]; }
  Score& operator+=(const Score& other);
};

// One score for each guest, of what happens after `warmup`. With no policy, pages are ranked by
// when they will next be demanded, which nothing real can know.
std::vector<Score> run_host(std::span<const PagedGuest> guests, HostSizes sizes, Policy* policy,
                            Duration warmup);

}  // namespace tierswap
