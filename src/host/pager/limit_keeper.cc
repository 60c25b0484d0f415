#include "host/pager/limit_keeper.h"

#include "host/pager/tuning.h"
#include "host/swap/tuning.h"

namespace tierswap {

LimitKeeper::LimitKeeper(const MemoryBackend& backend, GuestMemory& memory, Frames& frames,
                         const Evictor& evictor, DirectLoader& loader, ResidentLimits limits,
                         EnclosureFinder finder, std::function<void()> on_changed)
    : space_(backend.space),
      sharing_(backend.budget.sharing()),
      account_(backend.throttle),
      memory_(memory),
      frames_(frames),
      evictor_(evictor),
      loader_(loader),
      on_changed_(std::move(on_changed)),
      limits_(limits) {
  const std::optional<uint32_t> last = memory.noted_limit();
  set_limit(last.value_or(0));
  membership_.emplace(backend.budget, static_cast<User&>(*this), last.has_value(),
                      std::move(finder));
  // While it was away, its vacant frames were free memory, and others may have taken them.
  if (sharing_ == Sharing::machine || membership_->is_enclosed())
    set_limit(std::min(frames_.limit(), frames_.held()));
}

void LimitKeeper::set_limits(ResidentLimits limits) {
  limits_ = limits;
  MemoryShare share;
  describe(share);
  if (frames_.limit() > share.maximum) set_limit(share.maximum);
  membership_->update();
}

void LimitKeeper::set_limit(uint32_t pages) {
  target_ = pages;
  frames_.set_limit(pages);
  memory_.note_limit(pages);
}

void ResidentLimits::describe(MemoryShare& share, int64_t pages, uint64_t quota_bytes,
                              Sharing sharing) const {
  const int64_t entitled = std::min<int64_t>(entitlement, pages);
  const auto quota = static_cast<int64_t>(quota_bytes / kPageSize);
  const int64_t slack = tuning::kMinQuotaSlackPages + pages / tuning::kPagesPerLenderQuotaSlack;
  const int64_t least =
      std::max<int64_t>({minimum != 0 ? minimum : entitled / tuning::kEntitlementPerMinimum,
                         quota < pages ? pages - quota + slack : 0, tuning::kMinResidentPages});
  const int64_t most = maximum != 0 ? maximum : pages;
  share.entitlement = entitled;
  share.minimum = sharing >= Sharing::all ? std::min(least, entitled) : entitled;
  share.maximum = sharing == Sharing::none ? entitled : std::clamp(most, entitled, pages);
  share.weight = weight > 0 ? weight : 1;
}

void LimitKeeper::describe(MemoryShare& share) const {
  limits_.describe(share, frames_.pages(), space_.spec().quota_bytes(), sharing_);
}

pb::GuestMemoryStatus LimitKeeper::status() const {
  MemoryShare share;
  describe(share);
  pb::GuestMemoryStatus status;
  status.set_held_bytes(held() * kPageSize);
  status.set_working_set_bytes(std::min<int64_t>(held() + reading_.missing_pages, frames_.pages()) *
                               kPageSize);
  status.set_minimum_bytes(share.minimum * kPageSize);
  status.set_maximum_bytes(share.maximum * kPageSize);
  status.set_weight(share.weight);
  return status;
}

void LimitKeeper::measure(MemoryShare& share, Duration elapsed) {
  // A debt that has lasted a round is too small to start evictions, so it comes out of the
  // headroom.
  vacant_at_last_repayment_ = 0;
  if (!memory_.can_evict()) frames_.set_spare(membership_->unclaimed_pages());
  repay();
  share.limit = limit();
  const auto deficit = std::max<int64_t>(share.entitlement - frames_.limit(), 0);
  reading_ = frames_.refaults().read(elapsed, deficit);
  const bool prepages = share.should_prepage && sharing_ != Sharing::none;
  const double prepaging = prepages ? reading_.prepaging_per_second : 0;
  const double growth = reading_.arrivals_per_second + prepaging;
  to_prepage_ = static_cast<int64_t>(prepaging * seconds(elapsed));
  to_recall_ = std::min(to_recall_ / 2 + reading_.recalled_pages,
                        deficit + std::max<int64_t>(frames_to_spare(), 0));
  share.unmet = static_cast<int64_t>(growth * seconds(tuning::kGrowthHorizon)) + to_recall_ -
                frames_to_spare();
  share.swaps = frames_.limit() < frames_.pages() && space_.used_pages() > 0;
  share.stall = reading_.stall;
  share.gain = reading_.gain;
  share.harm = reading_.harm;
  share.growth_stall = reading_.growth_stall;
}

// It leaves the frames that faults will take before the next round, so it causes no eviction.
void LimitKeeper::prepage() {
  if (to_prepage_ + to_recall_ == 0) return;
  const int64_t queued = loader_.queued_prefetches();
  if (queued > tuning::kMaxQueuedPrepagedPages / 2) return;  // Small searches cost more a page.
  const auto for_faults =
      static_cast<int64_t>(reading_.arrivals_per_second * seconds(tuning::kBalancingInterval));
  const int64_t room =
      std::min(frames_to_spare() - for_faults - owed(), tuning::kMaxQueuedPrepagedPages);
  const int64_t count = std::min(to_prepage_ + to_recall_, room - queued);
  if (count <= 0) return;
  const int64_t recalled = std::min(count, to_recall_);
  to_recall_ -= recalled;
  to_prepage_ -= count - recalled;
  loader_.queue_prefetches(frames_.refaults().choose_for_prepaging(count));
}

void LimitKeeper::move_limit_to(int64_t pages) {
  if (pages > frames_.limit()) set_limit(pages);
  // A guest whose limit holds all of its memory evicts nothing, and so would never repay.
  if (pages < frames_.pages() && frames_.limit() >= frames_.pages()) set_limit(frames_.pages() - 1);
  target_ = pages;
  on_changed_();
}

// A guest that faults as fast as it can would never have frames to spare. So it also repays half of
// those that have just been vacated.
void LimitKeeper::repay() {
  membership_->set_overdraft(frames_.allowed_excess());
  if (owed() > 0) {
    const int64_t vacated = frames_.vacant() - vacant_at_last_repayment_;
    frames_.give_up(std::min<int64_t>(owed(), std::max(frames_to_spare(), vacated / 2)));
    memory_.note_limit(frames_.limit());
  } else if (vacant_at_last_repayment_ < 0) {  // It has been shrinking to that limit.
    memory_.note_limit(frames_.limit());
  }
  vacant_at_last_repayment_ = frames_.vacant();
  account_.set_frames_owed(owed() + std::max<int64_t>(-frames_.vacant(), 0));
}

}  // namespace tierswap
