#include "host/swap/burst_meter.h"

#include <algorithm>
#include <utility>

namespace tierswap {

void BurstMeter::note(Time now, const MachineMemory& machine, int64_t held, int64_t allowed) {
  const Reading next{now, held + machine.available - machine.swapped,
                     machine.awaited + machine.promised, held};
  const Reading last = std::exchange(last_, next).value_or(next);
  const double elapsed = seconds(now - last.when);
  // Only guests that are still in debt show how fast they can repay.
  if (held > allowed) {
    const double surprise = static_cast<double>(last.held - held) - repaid_per_second_ * elapsed;
    repaid_per_second_ += surprise / std::max(elapsed, seconds(tuning::kRepaymentRateTime));
    repaid_per_second_ = std::max(repaid_per_second_, tuning::kLeastRepaymentRate);
  }
  // What an unpaged guest was expected to take has been kept free already.
  const int64_t taken = last.left - next.left - std::max<int64_t>(last.expected - next.expected, 0);
  lead_ = std::max(lead_ + static_cast<double>(taken) - repaid_per_second_ * elapsed, 0.0);
}

}  // namespace tierswap
