#include "host/placement/touch_curve.h"

#include <algorithm>
#include <cmath>

#include "base/result.h"

namespace tierswap {
namespace {

// What a fault costs a guest besides the read, with the minor faults of its scans. It is the most
// among the recorded programs of `servers`. Every miss of an LRU is charged that much, since the
// pager may spare a guest none of them. See journal/3291.
constexpr Duration kStallPerMiss = 150us;
// A guest keeps some of its frames vacant, and a sample may err by a few percent.
constexpr double kUsableShareOfFrames = 0.97;
constexpr int kBisections = 20;

}  // namespace

void TouchCurve::add(size_t step, double idle_before, double idle_after) {
  ensure(step <= steps_.size() && step < kAges.size(), "a window skips no age");
  if (step == steps_.size()) steps_.emplace_back();
  Step& sums = steps_[step];
  sums = {.idle = sums.idle * kept_weight_ + idle_before,
          .touched = sums.touched * kept_weight_ + std::max(idle_before - idle_after, 0.0)};
}

// Windows of different lengths are joined as in Kaplan and Meier's estimate of survival.
std::vector<double> TouchCurve::touched_pages() const {
  std::vector<double> touched;
  touched.reserve(steps_.size());
  double idle = pages_;
  for (const Step& step : steps_) {
    if (step.idle > 0) idle *= 1 - step.touched / step.idle;
    touched.push_back(pages_ - idle);
  }
  return touched;
}

// Averaged over all starts, the curve is concave. One window's is not, if the guest works in
// bursts, so this takes the least concave curve above it.
std::vector<TouchCurve::Slope> TouchCurve::slopes() const {
  struct Point {
    double age = 0;
    double pages = 0;
  };
  const auto slope = [](Point from, Point to) {
    return Slope{(from.pages + to.pages) / 2, (to.pages - from.pages) / (to.age - from.age)};
  };
  std::vector<Point> hull(1);
  for (size_t step = 0; const double pages : touched_pages()) {
    const Point next{seconds(kAges.at(step++)), pages};
    while (hull.size() > 1 && slope(hull.end()[-2], hull.back()).pages_per_second <
                                  slope(hull.back(), next).pages_per_second) {
      hull.pop_back();
    }
    hull.push_back(next);
  }
  std::vector<Slope> slopes;
  for (size_t i = 1; i < hull.size(); ++i) slopes.push_back(slope(hull[i - 1], hull[i]));
  return slopes;
}

// Beyond its end the curve can only get flatter, so its last slope is a bound.
double TouchCurve::misses_per_second(double frames) const {
  const std::vector<Slope> all = slopes();
  ensure(!all.empty(), "a curve is read only after its first step");
  const auto above = std::ranges::upper_bound(all, frames, {}, &Slope::pages);
  if (above == all.begin()) return above->pages_per_second;
  const Slope below = above[-1];
  if (above == all.end()) return below.pages_per_second;
  return std::lerp(below.pages_per_second, above->pages_per_second,
                   (frames - below.pages) / (above->pages - below.pages));
}

// A guest touches nothing while it waits.
double TouchCurve::stall(double frames, Duration read_time) const {
  if (frames >= pages_) return 0;
  const double waiting =
      misses_per_second(frames * kUsableShareOfFrames) * seconds(kStallPerMiss + read_time);
  return waiting / (1 + waiting);
}

bool TouchCurve::is_bound(double frames) const {
  return frames < pages_ && frames * kUsableShareOfFrames > touched_pages().back();
}

std::optional<double> TouchCurve::frames_for(double stall_target, Duration read_time) const {
  if (steps_.empty()) return std::nullopt;
  double enough = std::min<double>(touched_pages().back() / kUsableShareOfFrames + 1, pages_);
  if (stall(enough, read_time) > stall_target) return std::nullopt;
  double too_few = 0;
  for (int i = 0; i < kBisections; ++i) {
    const double middle = (too_few + enough) / 2;
    (stall(middle, read_time) > stall_target ? too_few : enough) = middle;
  }
  return enough;
}

}  // namespace tierswap
