// Measures what more memory would save one guest, and what less has cost it, from refault
// distances. A miss's distance is the number of absent pages that left after the missed one. With
// that many more frames, the page would still have been resident.
//
// Evictions are grouped into epochs of equal size. So each page needs only two bytes, and a miss
// takes constant time.
#pragma once

#include <array>

#include "base/ids.h"
#include "base/units.h"
#include "base/zeroed_array.h"

namespace tierswap {

class RefaultMeter {
 public:
  struct Reading {
    // The seconds of stall a second that one more frame would save. It is the best average over any
    // number of further frames, so a loop that almost fits shows before it does.
    double gain = 0;
    // The seconds of stall a second that the guest's full entitlement would have saved.
    double harm = 0;
    double arrivals_per_second = 0;
  };

  explicit RefaultMeter(uint32_t pages);

  void on_eviction(PageNo page);
  void on_arrival(PageNo page, Duration cost);
  void on_free(PageNo page);

  // `deficit` is the number of frames by which the guest is below its entitlement.
  Reading read(Duration elapsed, uint32_t deficit);

 private:
  static constexpr uint32_t kEpochs = 1024;
  static constexpr int kDistanceClasses = 8;

  struct Epoch {
    uint32_t absent = 0;
    float cost = 0;  // In seconds, of the misses since the last reading.
  };

  Epoch* take(PageNo page);

  const uint32_t epoch_pages_;
  // For an evicted page, its epoch's number, which wraps round but is never zero.
  ZeroedArray<uint16_t> left_in_;
  std::array<Epoch, kEpochs> epochs_{};
  uint16_t epoch_ = 1;
  uint32_t evicted_in_epoch_ = 0;
  uint32_t arrivals_ = 0;
  double first_touch_cost_ = 0;
  // Seconds of stall a second. Each class reaches twice as far as the last.
  std::array<double, kDistanceClasses> stall_by_distance_{};
  Reading reading_;
};

}  // namespace tierswap
