// What every part of one pager works on.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "host/pager/fingerprint.h"
#include "host/swap/backend.h"
#include "io/guest_memory.h"
#include "io/loop.h"

namespace tierswap {

// How long a change to a stored page may wait for room, or for the pool.
inline constexpr Duration kChangePatience = 10s;

struct Paging {
  Loop& loop;
  MemoryBackend backend;
  std::shared_ptr<GuestMemory> memory;  // Shared with offloaded work.
  AccessBits* accessed;                 // May be null.
  uint32_t resident_limit;
  Fingerprinter::Key key;
};

// The kernel charges for each call far more than for each page, so neighbours go together.
inline std::vector<PageRange> runs_of(std::span<const PageNo> sorted) {
  std::vector<PageRange> runs;
  for (const PageNo page : sorted) {
    if (runs.empty() || runs.back().end() != page) runs.push_back({page, 0});
    ++runs.back().count;
  }
  return runs;
}

}  // namespace tierswap
