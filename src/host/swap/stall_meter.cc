#include "host/swap/stall_meter.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "host/swap/tuning.h"

namespace tierswap {

void StallMeter::add(pb::StallCause cause, Duration waited, Time now) {
  advance(now);
  const Time from = std::max(counted_until_, now - tuning::kMaxCountedWait);
  counted_until_ = std::min(from + waited, now);
  const double counted = seconds(counted_until_ - from);
  recent_[cause] += counted / seconds(tuning::kRecentStallTime);
  sustained_ += counted / seconds(tuning::kSustainedStallTime);
}

pb::StallCause StallMeter::verdict(Time now) const {
  StallMeter present = *this;
  present.advance(now);
  if (std::reduce(present.recent_.begin(), present.recent_.end()) < tuning::kRecentStallShare ||
      present.sustained_ < tuning::kSustainedStallShare)
    return pb::NOT_STALLED;
  const auto cause =
      static_cast<pb::StallCause>(std::ranges::max_element(recent_) - recent_.begin());
  if (present.recent_pages_ / seconds(tuning::kRecentStallTime) < tuning::kThrashingPagesPerSecond)
    return cause;
  if (cause == pb::POOL_SPEED) return pb::LOCAL_NVM;
  return cause == pb::HOST_SPEED ? pb::MEMORY : cause;
}

void StallMeter::advance(Time now) {
  if (now - updated_ < tuning::kStallMeterStep) return;
  const double elapsed = seconds(now - std::exchange(updated_, now));
  const double kept = std::exp(-elapsed / seconds(tuning::kRecentStallTime));
  for (double& share : recent_) share *= kept;
  recent_pages_ *= kept;
  sustained_ *= std::exp(-elapsed / seconds(tuning::kSustainedStallTime));
}

}  // namespace tierswap
