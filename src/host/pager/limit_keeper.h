// Sets one guest's resident limit, which is its part of the shard's MemoryBudget. It belongs to one
// pager, on that pager's loop.
//
// A maximum that an operator lowers binds at once. Frames that the budget wants back are only owed,
// and are repaid as evictions vacate them, so that the guest's faults do not wait. Frames that the
// budget grants are prepaged while the guest gains much from them, or has recalled its loan.
#pragma once

#include <functional>

#include "host/pager/direct_loader.h"
#include "host/pager/evictor.h"
#include "host/pager/pager.h"

namespace tierswap {

class LimitKeeper final : MemoryBudget::User {
 public:
  // `frames` must already hold the guest's present pages. Call set_limits() next.
  LimitKeeper(const MemoryBackend& backend, GuestMemory& memory, Frames& frames,
              const Evictor& evictor, DirectLoader& loader, ResidentLimits limits,
              EnclosureFinder finder, std::function<void()> on_changed);

  void set_limits(ResidentLimits limits);
  uint32_t owed() const { return std::max<int64_t>(frames_.limit() - target_, 0); }
  // Call both after frames have been vacated or taken.
  void repay();
  void prepage();
  pb::GuestMemoryStatus status() const;

 private:
  bool is_guest() const override { return true; }
  void describe(MemoryShare& share) const override;
  void measure(MemoryShare& share, Duration elapsed) override;
  int64_t held() const override { return frames_.held(); }
  int64_t limit() const override { return frames_.most_held(); }
  void move_limit_to(int64_t pages) override;
  void set_limit(uint32_t pages);
  int64_t frames_to_spare() const { return frames_.vacant() - evictor_.headroom(); }

  const SwapSpace& space_;
  const Sharing sharing_;
  SwapThrottle::Account& account_;
  GuestMemory& memory_;
  Frames& frames_;
  const Evictor& evictor_;
  DirectLoader& loader_;
  std::function<void()> on_changed_;
  ResidentLimits limits_;
  RefaultMeter::Reading reading_;
  int64_t target_ = 0;
  // Pages to fetch ahead of the guest's faults. Recalled ones remain wanted for a few rounds.
  int64_t to_prepage_ = 0;
  int64_t to_recall_ = 0;
  int64_t vacant_at_last_repayment_ = 0;
  std::optional<MemoryBudget::Membership> membership_;
};

}  // namespace tierswap
