#include "host/pager/eviction_throttle.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tierswap {
namespace {

uint32_t max_spare(uint32_t resident_limit) {
  return std::clamp(resident_limit / 4, 2U, tuning::kMaxSpareFrames);
}

// A vacant frame is one more page stored, so a tight quota limits them.
uint32_t max_spare_within_quota(const Frames& frames, uint64_t quota_pages) {
  const uint64_t unconstrained = max_spare(frames.limit());
  if (quota_pages >= frames.pages()) return unconstrained;
  return std::min(unconstrained, quota_pages + frames.limit() - frames.pages());
}

}  // namespace

void Headroom::on_frame_wanted(Time now, Duration swap_out) {
  const double quiet = seconds(now - std::exchange(last_, now));
  const Duration burst_time =
      std::clamp(2 * swap_out, tuning::kMinFaultBurstTime, tuning::kMaxFaultBurstTime);
  burst_ = burst_ * std::exp(-quiet / seconds(burst_time)) + 1;
  peak_ = std::max(burst_, peak_ * std::exp(-quiet / seconds(tuning::kFaultBurstDecayTime)));
}

uint32_t Headroom::low() const {
  return std::min(tuning::kMinHeadroomFrames + static_cast<uint32_t>(peak_), max_frames_ / 2 + 1);
}

uint32_t Headroom::high() const {
  return std::min(low() + std::max(tuning::kMinHeadroomFrames, low() / 4), max_frames_);
}

void EvictionWindow::on_swap_out(Duration took) {
  pages_ = std::clamp(pages_ + (took > tuning::kSlowSwapOutTime ? -0.5 : 0.25),
                      tuning::kMinEvictionWindowPages, tuning::kMaxEvictionWindowPages);
  typical_ += (std::min(took, tuning::kMaxSwapOutSample) - typical_) / 16;
}

uint64_t EvictionThrottle::min_quota(uint32_t pages, uint32_t resident_limit) {
  if (resident_limit >= pages) return 0;
  return pages - resident_limit + std::min(max_spare(resident_limit), tuning::kMinQuotaSlackPages);
}

EvictionThrottle::EvictionThrottle(const Frames& frames, const Backpressure& backpressure,
                                   uint64_t quota_pages)
    : frames_(frames),
      backpressure_(backpressure),
      max_spare_(max_spare_within_quota(frames, quota_pages)),
      headroom_(max_spare_ / 2) {}

uint32_t EvictionThrottle::victims_wanted(uint32_t victims, bool stalled) const {
  if (frames_.vacant() >= frames_.absent()) return 0;  // Everything fits.
  const int64_t spare = frames_.vacant() + victims;
  const int64_t max_victims = std::min(max_spare_, (stalled ? 2 : 1) * window_.pages());
  if (!stalled && (spare >= headroom_.low() || victims > window_.batch())) return 0;
  const int64_t goal = stalled ? max_spare_ : headroom_.high();
  return std::clamp<int64_t>(std::min(goal - spare, max_victims - victims), 0, window_.batch());
}

uint32_t EvictionThrottle::victims_admitted(double room_in_backlog) const {
  if (room_in_backlog > 0)
    return std::max(tuning::kMinAdmittedEvictionPages, static_cast<uint32_t>(room_in_backlog));
  return frames_.vacant() < tuning::kUrgentVacantFrames ? tuning::kUrgentEvictionPages : 0;
}

Duration EvictionThrottle::stall_timeout() const {
  return backpressure_.is_out_of_space() ? tuning::kEvictionStallTimeWhenFull
                                         : tuning::kEvictionStallTime + 2 * typical_swap_out();
}

}  // namespace tierswap
