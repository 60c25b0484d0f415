#include "host/store/write_pacer.h"

#include "host/store/tuning.h"

namespace tierswap {

// The writers of the last interval stand for those of the next.
bool WritePacer::try_take(VmId vm, uint64_t bytes, uint64_t room) {
  const Time now = loop_.now();
  if (now >= interval_end_) {
    share_ = room / tuning::kPacingIntervalsPerRoom / std::max<size_t>(taken_.size(), 1);
    taken_.clear();
    interval_end_ = now + tuning::kPacingInterval;
  }
  if (!has_used_share(vm)) {
    taken_[vm] += bytes;
    share_ = std::min(share_, room / taken_.size());
    return true;
  }
  if (now > holding_until_) holding_since_ = now;
  holding_until_ = interval_end_ + tuning::kOverloadEndsAfter;
  return false;
}

bool WritePacer::has_used_share(VmId vm) const {
  const auto taken = taken_.find(vm);
  return taken != taken_.end() && taken->second > share_ && loop_.now() < interval_end_;
}

bool WritePacer::is_standing() const {
  const Time now = loop_.now();
  return now <= holding_until_ && now - holding_since_ >= tuning::kOverloadedAfter;
}

}  // namespace tierswap
