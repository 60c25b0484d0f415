#include "host/placement/refault_meter.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tierswap {
namespace {

constexpr uint32_t kEpochsPerMemory = 256;
// Over a shorter distance, a quiet guest has too few misses to measure.
constexpr uint32_t kEpochsInFirstClass = 4;
// The times over which readings are averaged. A guest that is being harmed must be noticed soon.
constexpr Duration kGainTime = 4s;
constexpr Duration kHarmTime = 1s;

void average(double& mean, double sample, Duration elapsed, Duration over) {
  mean -= (sample - mean) * std::expm1(-seconds(elapsed) / seconds(over));
}

}  // namespace

RefaultMeter::RefaultMeter(uint32_t pages)
    : epoch_pages_(divide_up(pages, kEpochsPerMemory)), left_in_(pages) {}

void RefaultMeter::on_eviction(PageNo page) {
  if (evicted_in_epoch_++ == epoch_pages_) {
    evicted_in_epoch_ = 1;
    do {
      epochs_[++epoch_ % kEpochs] = {};
    } while (epoch_ == 0);
  }
  left_in_[page] = epoch_;
  ++epochs_[epoch_ % kEpochs].absent;
}

// Null if the page was not evicted, or so long ago that its epoch is forgotten.
RefaultMeter::Epoch* RefaultMeter::take(PageNo page) {
  if (left_in_[page] == 0) return nullptr;
  const uint16_t number = std::exchange(left_in_[page], 0);
  Epoch& epoch = epochs_[number % kEpochs];
  if (static_cast<uint16_t>(epoch_ - number) >= kEpochs || epoch.absent == 0) return nullptr;
  --epoch.absent;
  return &epoch;
}

void RefaultMeter::on_arrival(PageNo page, Duration cost) {
  ++arrivals_;
  if (left_in_[page] == 0) first_touch_cost_ += seconds(cost);
  if (Epoch* epoch = take(page)) epoch->cost += static_cast<float>(seconds(cost));
}

void RefaultMeter::on_free(PageNo page) { take(page); }

RefaultMeter::Reading RefaultMeter::read(Duration elapsed, uint32_t deficit) {
  const uint64_t first_class = uint64_t{kEpochsInFirstClass} * epoch_pages_;
  std::array<double, kDistanceClasses> costs{};
  // A guest that grows while it is below its entitlement pushes out pages that it could have kept.
  double harm = std::exchange(first_touch_cost_, 0) * (deficit > 0 ? 1 : 0);
  uint64_t distance = 0;
  for (uint32_t age = 0; age < kEpochs; ++age) {
    Epoch& epoch = epochs_[(epoch_ - age) % kEpochs];
    const float cost = std::exchange(epoch.cost, 0);
    costs[std::min<int>(std::bit_width(distance / first_class), kDistanceClasses - 1)] += cost;
    if (distance < deficit) harm += cost;
    distance += epoch.absent;
  }

  reading_.gain = 0;
  double stall = 0;
  for (int distance_class = 0; distance_class < kDistanceClasses; ++distance_class) {
    double& in_class = stall_by_distance_[distance_class];
    average(in_class, costs[distance_class] / seconds(elapsed), elapsed, kGainTime);
    stall += in_class;
    const uint64_t frames = std::clamp(distance, first_class, first_class << distance_class);
    reading_.gain = std::max(reading_.gain, stall / static_cast<double>(frames));
  }
  average(reading_.harm, harm / seconds(elapsed), elapsed, kHarmTime);
  reading_.arrivals_per_second = std::exchange(arrivals_, 0) / seconds(elapsed);
  return reading_;
}

}  // namespace tierswap
