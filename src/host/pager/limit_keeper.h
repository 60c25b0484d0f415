// Sets one guest's resident limit. That is its entitlement, or where memory is shared, its part of
// the shard's MemoryBudget. It belongs to one pager, on that pager's loop.
//
// A limit that an operator lowers binds at once. Frames that the budget wants back are only owed,
// and are repaid as evictions vacate them, so that the guest's faults do not wait.
#pragma once

#include <functional>

#include "host/pager/evictor.h"
#include "host/pager/pager.h"

namespace tierswap {

class LimitKeeper final : MemoryBudget::User {
 public:
  // `frames` must already hold the guest's present pages. Call set_limits() next.
  LimitKeeper(const MemoryBackend& backend, GuestMemory& memory, Frames& frames,
              const Evictor& evictor, ResidentLimits limits, std::function<void()> on_changed);

  void set_limits(ResidentLimits limits);
  uint32_t owed() const { return std::max<int64_t>(frames_.limit() - target_, 0); }
  void repay();  // Call it after frames have been vacated.

 private:
  void describe(MemoryShare& share) const override;
  void measure(MemoryShare& share, Duration elapsed) override;
  int64_t limit() const override { return std::max(frames_.limit(), frames_.held()); }
  void move_limit_to(int64_t pages) override;
  void set_limit(uint32_t pages);

  const SwapSpace& space_;
  const Sharing sharing_;
  GuestMemory& memory_;
  Frames& frames_;
  const Evictor& evictor_;
  std::function<void()> on_changed_;
  ResidentLimits limits_;
  int64_t target_ = 0;
  int64_t vacant_at_last_repayment_ = 0;
  std::optional<MemoryBudget::Membership> membership_;
};

}  // namespace tierswap
