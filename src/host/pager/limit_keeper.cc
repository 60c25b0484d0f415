#include "host/pager/limit_keeper.h"

#include "host/pager/tuning.h"

namespace tierswap {

LimitKeeper::LimitKeeper(const MemoryBackend& backend, GuestMemory& memory, Frames& frames,
                         const Evictor& evictor, ResidentLimits limits,
                         std::function<void()> on_changed)
    : space_(backend.space),
      sharing_(backend.budget.sharing()),
      memory_(memory),
      frames_(frames),
      evictor_(evictor),
      on_changed_(std::move(on_changed)),
      limits_(limits) {
  if (sharing_ == Sharing::none) return;
  const std::optional<uint32_t> last = memory.noted_limit();
  set_limit(last.value_or(0));
  membership_.emplace(backend.budget, static_cast<User&>(*this), last.has_value());
}

void LimitKeeper::set_limits(ResidentLimits limits) {
  limits_ = limits;
  MemoryShare share;
  describe(share);
  if (!membership_ || frames_.limit() > share.maximum) set_limit(share.maximum);
  if (membership_) membership_->update();
  on_changed_();
}

void LimitKeeper::set_limit(uint32_t pages) {
  target_ = pages;
  frames_.set_limit(pages);
  memory_.note_limit(pages);
}

void LimitKeeper::describe(MemoryShare& share) const {
  const int64_t pages = frames_.pages();
  const int64_t entitlement = std::min<int64_t>(limits_.entitlement, pages);
  const auto quota = static_cast<int64_t>(space_.spec().quota_bytes() / kPageSize);
  const int64_t least = std::max<int64_t>(
      {limits_.minimum != 0 ? limits_.minimum : entitlement / tuning::kEntitlementPerMinimum,
       quota < pages ? pages - quota + tuning::kLenderQuotaSlackPages : 0,
       tuning::kMinResidentPages});
  const int64_t most = limits_.maximum != 0 ? limits_.maximum : pages;
  share.entitlement = entitlement;
  share.minimum = sharing_ == Sharing::all ? std::min(least, entitlement) : entitlement;
  share.maximum = sharing_ == Sharing::none ? entitlement : std::clamp(most, entitlement, pages);
  share.weight = limits_.weight > 0 ? limits_.weight : 1;
}

void LimitKeeper::measure(MemoryShare& share, Duration elapsed) {
  const auto deficit = std::max<int64_t>(share.entitlement - frames_.limit(), 0);
  const RefaultMeter::Reading reading = frames_.refaults().read(elapsed, deficit);
  const double soon = reading.arrivals_per_second * seconds(tuning::kGrowthHorizon);
  share.unmet = evictor_.headroom() + static_cast<int64_t>(soon) - frames_.vacant();
  share.gain = reading.gain;
  share.harm = reading.harm;
}

void LimitKeeper::move_limit_to(int64_t pages) {
  // A guest that is above a lowered limit is shrinking already, and keeps that limit.
  if (pages > limit() || (pages > frames_.limit() && pages < limit())) set_limit(pages);
  target_ = pages;
  on_changed_();
}

// A guest that faults as fast as it can would never have frames to spare. So it also repays half of
// those that have just been vacated.
void LimitKeeper::repay() {
  const int64_t vacant = frames_.vacant();
  if (owed() > 0) {
    const int64_t vacated = vacant - vacant_at_last_repayment_;
    frames_.give_up(std::min<int64_t>(owed(), std::max(vacant - evictor_.headroom(), vacated / 2)));
    memory_.note_limit(frames_.limit());
  }
  vacant_at_last_repayment_ = frames_.vacant();
}

}  // namespace tierswap
