// Prefetches the rest of a region of a guest's memory once that region is missed again and again.
// It serves data that comes back into use in no order, such as a hash table.
//
// Whether that pays is measured all the time. Of the pages that would be fetched, one is chosen at
// random and left absent, as a probe. Regions are fetched only while most probes are soon missed.
#pragma once

#include <random>

#include "base/zeroed_array.h"
#include "host/placement/policy.h"

namespace tierswap {

class Regions final : public Prefetcher {
 public:
  Regions(uint32_t pages, IsAbsent is_absent);

  uint32_t on_miss(PageNo page, float price, std::vector<PageNo>& wanted) override;

 private:
  // All times are counts of misses.
  struct Region {
    float recent_misses;
    uint32_t last_miss;
  };
  struct Probe {
    PageNo page;
    uint32_t placed;
    uint8_t fetched;  // The pages that were fetched beside it, and for which it stands.
    bool is_set;
  };

  float horizon() const;
  bool is_pending(const Probe& probe) const;
  Probe& slot_of(PageNo page);
  bool is_probe(PageNo page);
  bool count_miss(Region& region) const;
  void fetch_rest(PageNo page, float price, std::vector<PageNo>& wanted);

  const uint32_t pages_;
  IsAbsent is_absent_;
  ZeroedArray<Region> regions_;
  ZeroedArray<Probe> probes_;  // A hash table. A probe whose slot is taken is not placed.
  uint32_t misses_ = 0;
  float absent_pages_ = 0;  // An estimate, by sampling.
  float probes_placed_ = 0;
  float probes_missed_ = 0;
  std::minstd_rand random_;
};

}  // namespace tierswap
