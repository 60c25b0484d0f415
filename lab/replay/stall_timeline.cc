#include "replay/stall_timeline.h"

#include <algorithm>

namespace tierswap {
namespace {

// Tells `visit` each slice that the interval touches, how long they overlap, and a slice's length.
void for_each_slice(auto& slices, Duration period, Duration from, Duration until, auto visit) {
  const Duration length = period / std::ssize(slices) + 1ns;
  until = std::min(until, period);
  for (from = std::max<Duration>(from, 0s); from < until;) {
    const int64_t index = from / length;
    const Duration end = std::min(until, (index + 1) * length);
    visit(slices[index], end - from, length);
    from = end;
  }
}

}  // namespace

void StallTimeline::record(Duration period, Duration from, Duration until) {
  for_each_slice(slices_, period, from, until,
                 [](Duration& slice, Duration overlap, Duration /*length*/) { slice += overlap; });
}

Duration StallTimeline::between(Duration period, Duration from, Duration until) const {
  Duration stalled{};
  for_each_slice(
      slices_, period, from, until, [&](Duration slice, Duration overlap, Duration length) {
        stalled += std::chrono::round<Duration>(slice * seconds(overlap) / seconds(length));
      });
  return stalled;
}

}  // namespace tierswap
