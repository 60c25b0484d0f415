#include "base/histogram.h"

#include <algorithm>
#include <boost/histogram/axis/regular.hpp>
#include <cmath>

namespace tierswap {
namespace {

namespace axis = boost::histogram::axis;
const axis::regular<double, axis::transform::log> kNanoseconds(Histogram::kBuckets, 1e2, 1e12);

Duration upper_edge(uint32_t bucket) {
  return Duration(std::llround(kNanoseconds.value(bucket + 1)));
}

}  // namespace

uint32_t Histogram::bucket_of(Duration time) {
  const auto clamped = std::clamp<Duration>(time, 101ns, 999s);
  return kNanoseconds.index(static_cast<double>(clamped.count()));
}

void Histogram::record(Duration time, uint64_t times) {
  buckets[bucket_of(time)] += times;
  max = std::max(max, time);
  sum += time * static_cast<int64_t>(times);
}

uint64_t Histogram::count_within(Duration limit) const {
  uint64_t count = 0;
  for (const auto& [bucket, times] : buckets) count += upper_edge(bucket) <= limit ? times : 0;
  return count;
}

Histogram& Histogram::operator+=(const Histogram& other) {
  for (const auto& [bucket, count] : other.buckets) buckets[bucket] += count;
  max = std::max(max, other.max);
  sum += other.sum;
  return *this;
}

Histogram Histogram::since(const Histogram& earlier) const {
  Histogram later{.sum = sum - earlier.sum};
  for (const auto& [bucket, count] : buckets) {
    const auto before = earlier.buckets.find(bucket);
    const uint64_t old = before == earlier.buckets.end() ? 0 : before->second;
    if (count <= old) continue;
    later.buckets[bucket] = count - old;
    later.max = std::min(max, upper_edge(bucket));
  }
  return later;
}

uint64_t Histogram::count() const {
  uint64_t total = 0;
  for (const auto& [bucket, count] : buckets) total += count;
  return total;
}

Duration Histogram::quantile(double share) const {
  double remaining = share * static_cast<double>(count());
  for (const auto& [bucket, count] : buckets) {
    remaining -= static_cast<double>(count);
    if (remaining <= 0) return std::min(max, upper_edge(bucket));
  }
  return max;
}

}  // namespace tierswap
