// A region prefetcher. It notices a part of a memory guest that is being used again in random
// order, as when a hash table is searched again, and fetches the rest of it. It does so only where
// absent pages are being missed much faster than the pages that they would displace, and only while
// what it fetches gets used. Time is counted in misses.
#pragma once

#include <deque>

#include "host/placement/policy.h"

namespace tierswap {

class Regions {
 public:
  Regions(uint32_t pages, ResidentSet& resident);

  // For misses that no stream explains.
  void on_miss(PageNo page, std::vector<PageNo>& wanted);

 private:
  struct Region {
    float misses = 0;  // Decayed, as of `time`.
    uint32_t time = 0;
  };
  // One page of a prefetched region, watched to estimate the prefetcher's accuracy.
  struct Trial {
    PageNo page;
    uint32_t time;
  };

  std::vector<PageNo> absent_beside(PageNo page) const;
  bool is_worthwhile(float misses, size_t absent) const;
  void evaluate_trial();

  uint32_t pages_;
  ResidentSet& resident_;
  float window_;  // How long a miss is remembered.
  uint32_t now_ = 0;
  std::vector<Region> regions_;
  std::deque<Trial> trials_;
  float accuracy_ = 0.6F;
};

}  // namespace tierswap
