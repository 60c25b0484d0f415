// Durations counted in buckets about 3% wide. The buckets are the same everywhere, so histograms
// from different processes can be added and subtracted.
#pragma once

#include <map>

#include "base/units.h"

namespace tierswap {

struct Histogram {
  static constexpr uint32_t kBuckets = 800;
  static uint32_t bucket_of(Duration time);

  void record(Duration time, uint64_t times = 1);
  Histogram& operator+=(const Histogram& other);
  // What was recorded after `earlier`, a former state of this histogram.
  Histogram since(const Histogram& earlier) const;

  uint64_t count() const;
  uint64_t count_within(Duration limit) const;
  Duration quantile(double share) const;

  std::map<uint32_t, uint64_t> buckets;
  Duration max{};
  Duration sum{};
};

}  // namespace tierswap
