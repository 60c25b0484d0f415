// Checks one guest's history of requests and answers, independently of the guest's own checks.
//
// A swap-in may return the last acknowledged contents, or those of a change still unanswered. It
// may fail only if every disk that held the page was lost since the page was acknowledged.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "replay/event.h"

namespace tierswap {

// The loss of every copy of some of a guest's pages: its host's disk, or two of the pool's.
struct DiskLoss {
  Time counted_at;  // When status last showed where the guest's pages were.
  Time happened_at;
  uint64_t pages_there =
      0;  // So many were on the lost disks then. The others had a copy elsewhere.
};

struct HistoryVerdict {
  uint64_t swap_ins = 0;
  uint64_t wrong = 0;
  uint64_t lost = 0;  // Although a copy survived.
  uint64_t lost_with_disk = 0;
  std::vector<std::string> examples;  // The first few that were wrong or lost.
};

HistoryVerdict check_history(std::span<const Event> events, std::span<const DiskLoss> losses);

}  // namespace tierswap
