#include "host/pager/collapser.h"

#include <algorithm>
#include <cmath>

#include "base/rare_path.h"
#include "host/pager/tuning.h"

namespace tierswap {

void Collapser::start() {
  if (const Result<uint32_t> pages = memory_.pages_per_huge_page(); !pages) {
    last_result_ = fail(pages);
  } else {
    tasks_.spawn(run());
  }
}

void Collapser::describe(pb::GuestMemoryStatus& status) const {
  status.set_huge_bytes(frames_.huge_ranges().huge_pages() * kPageSize);
  if (status.huge_bytes() == 0 && !last_result_)
    status.set_why_no_huge_pages(last_result_.error().message);
}

Task<> Collapser::run() {
  Time counted_at = loop_.now();
  for (uint64_t counted = frames_.arrivals();;) {
    co_await loop_.sleep(loop_.jitter(tuning::kCollapseTickInterval));
    const Time now = loop_.now();
    const double elapsed = seconds(now - std::exchange(counted_at, now));
    const auto arrivals =
        static_cast<double>(frames_.arrivals() - std::exchange(counted, frames_.arrivals()));
    arrivals_per_second_ = std::max(
        arrivals / elapsed,
        arrivals_per_second_ * std::exp(-elapsed / seconds(tuning::kArrivalBurstDecayTime)));
    if (!would_last()) continue;
    for (const PageRange range : frames_.huge_ranges().tick()) co_await consider(range);
  }
}

// A guest that is replacing its pages quickly would soon have each huge page split again.
bool Collapser::would_last() const {
  return frames_.limit() >= frames_.pages() ||
         arrivals_per_second_ * seconds(tuning::kMinTurnoverTimeToCollapse) < frames_.limit();
}

Task<> Collapser::consider(PageRange range) {
  while (!backpressure_.is_overloaded() && frames_.try_begin_collapse(range)) {
    std::optional<Result<>> result;
    const Time began = loop_.now();
    co_await workers_.offload([&] {
      const auto unused = std::ranges::count(memory_.touched(range), false);
      if (unused <= range.count / tuning::kPagesPerUnusedToCollapse)
        result = memory_.collapse(range);
    });
    frames_.end_collapse();
    if (!result) co_return;
    if (failed_with(*result, Code::conflict)) {
      co_await loop_.sleep(loop_.jitter(tuning::kCollapseTurnPollInterval));
      continue;
    }
    last_result_ = *result;
    if (last_result_) {
      rare_path<"pager: a range is collapsed">();
      frames_.huge_ranges().on_collapsed(range);
    }
    const Duration rest = (loop_.now() - began) * tuning::kRestPerCollapseTime;
    pause_after_failure_ = last_result_ ? 0s : 2 * pause_after_failure_ + rest;
    pause_after_failure_ = std::min(pause_after_failure_, tuning::kMaxPauseAfterFailedCollapse);
    co_await loop_.sleep(
        std::max(std::min(rest, tuning::kCollapseTickInterval), pause_after_failure_));
    co_return;
  }
}

}  // namespace tierswap
