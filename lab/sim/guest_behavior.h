// How a simulated guest behaves, and what it has been told to do for now.
#pragma once

#include <optional>

#include "base/ids.h"
#include "sim/random.h"

namespace tierswap::sim {

enum class Activity : uint8_t {
  work,
  fill,  // Go through every page once, giving contents to most that have none; then rest.
  rest,
};

struct GuestBehavior {
  Activity activity = Activity::rest;
  double dense = 1;             // The share of pages that do not compress.
  double fullness = 1;          // The share of pages that a fill writes.
  double writes = 0.5;          // The share of accesses that change a page.
  Duration pause = 50ms;        // Between bursts.
  uint32_t resident_pages = 0;  // A memory guest's entitlement; 0 for a guest with a swap disk.
  bool borrows = false;         // Its host shares memory. Only then do the next three matter.
  uint32_t min_pages = 0;
  uint32_t max_pages = 0;
  float weight = 0;
  // A thin disk is this many times larger, and its guest writes only pages that lie so far apart.
  uint32_t stride = 1;

  uint32_t most_pages_held() const {
    if (!borrows) return resident_pages;
    return max_pages == 0 ? UINT32_MAX : std::max(max_pages, resident_pages);
  }
};

// The pages of one burst: a scan, a crowd on a few pages, or a scatter over all.
class Burst {
 public:
  Burst(Random& random, uint32_t pages)
      : random_(random),
        pages_(pages),
        left_(random.spread(1, 64)),
        first_(random.chance(0.3) ? 0 : random.below(pages)),
        width_(random.one_of<uint32_t>({1, 1, 3, 16, pages, pages})),
        scans_(width_ == 1 && random.chance(0.8)) {}

  std::optional<PageNo> next() {
    if (left_ == 0) return {};
    --left_;
    return (scans_ ? first_++ : first_ + random_.below(width_)) % pages_;
  }

 private:
  Random& random_;
  uint32_t pages_;
  uint32_t left_;
  PageNo first_;
  uint32_t width_;
  bool scans_;
};

}  // namespace tierswap::sim
