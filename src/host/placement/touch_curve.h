// How much of its memory a guest touches within each length of time, and from that how much it
// needs. It does no I/O. `tierswap assess` feeds one for an unpaged guest, and the pager for a
// paged one.
//
// A *window* begins with every page idle, and counts those that still are at each of kAges. A guest
// that may hold what it touches in a time T misses, under LRU, just the pages that it has not
// touched for T. So the curve's slope at a size is the rate of misses at that size (Denning and
// Schwartz, "Properties of the working-set model"). Prefetching is not credited. See journal/3081.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/units.h"

namespace tierswap {

class TouchCurve {
 public:
  static constexpr std::array<Duration, 15> kAges = {
      250ms, 500ms, 1s, 2s, 4s, 8s, 15s, 30s, 1min, 2min, 5min, 10min, 20min, 35min, 60min};

  // Each later window leaves the earlier ones this share of their weight.
  explicit TouchCurve(uint32_t pages, double kept_weight = 1)
      : pages_(pages), kept_weight_(kept_weight) {}

  // A window had so many idle pages at kAges[step], and at the age before. It may end at any step.
  void add(size_t step, double idle_before, double idle_after);

  uint32_t pages() const { return pages_; }
  // For each of kAges that a window has reached.
  std::vector<double> touched_pages() const;

  // The share of its time that the guest would wait with so many frames, if a read took
  // `read_time`.
  double stall(double frames, Duration read_time) const;
  // Whether that is only an upper bound, since no window was long enough to fill those frames.
  bool is_bound(double frames) const;
  // The fewest frames that keep the stall within the target. There are none if the guest still
  // touched idle pages too fast at the end of the longest window.
  std::optional<double> frames_for(double stall_target, Duration read_time) const;

 private:
  struct Step {
    double idle = 0;
    double touched = 0;
  };
  struct Slope {
    double pages;  // Halfway along it.
    double pages_per_second;
  };

  std::vector<Slope> slopes() const;
  double misses_per_second(double frames) const;

  uint32_t pages_;
  double kept_weight_;
  std::vector<Step> steps_;
};

}  // namespace tierswap
