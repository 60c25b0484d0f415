#include "host/swap/swap_throttle.h"

#include <algorithm>
#include <cmath>

#include "base/limits.h"
#include "host/swap/tuning.h"

namespace tierswap {

SwapThrottle::Account::Account(SwapThrottle& throttle, const pb::VmSpec& spec)
    : throttle_(throttle), spec_(spec) {
  throttle_.accounts_.push_back(this);
}

Task<> SwapThrottle::Account::take(uint32_t pages) {
  while (allowed(1, 0) == 0) co_await refilled();
  if (spec_.swap_rate_bytes() > 0) rate_pages_ -= pages;
}

// A guest that keeps faulting takes every second frame that is vacated while it owes some.
uint32_t SwapThrottle::Account::take_up_to(uint32_t wanted, uint32_t in_flight) {
  const auto repaying =
      static_cast<uint32_t>(std::clamp<int64_t>(2 * int64_t{frames_owed_} - in_flight, 0, wanted));
  const uint32_t taken = std::max(repaying, allowed(wanted, in_flight));
  rate_pages_ = std::max(rate_pages_ - taken, 0.0);
  return taken;
}

uint32_t SwapThrottle::Account::allowed(uint32_t wanted, uint32_t in_flight) {
  if (!is_limited()) return wanted;
  if (throttle_.refilling_.size() == 0) throttle_.refilling_.spawn(throttle_.refill_loop());
  const auto limit = [&](pb::Throttle by, double pages) {
    if (pages >= wanted) return;
    wanted = static_cast<uint32_t>(std::max(pages, 0.0));
    held_by_ = by;
    held_at_ = throttle_.loop_.now();
  };
  if (spec_.swap_rate_bytes() > 0) limit(pb::SWAP_RATE, rate_pages_);
  if (throttle_.has_budget()) {
    const double bytes = share_bytes_ + std::max(throttle_.reserve_bytes_, 0.0);
    limit(pb::WRITE_BUDGET, bytes / kPageSize - in_flight);
  }
  return wanted;
}

// The reserve goes first, so that every VM still has its own share when that runs out.
void SwapThrottle::Account::on_written(size_t pages) {
  if (!throttle_.has_budget()) return;
  throttle_.charged_bytes_ += pages * kPageSize;
  const auto bytes = static_cast<double>(pages * kPageSize);
  const double from_reserve = std::clamp(throttle_.reserve_bytes_, 0.0, bytes);
  throttle_.reserve_bytes_ -= from_reserve;
  share_bytes_ -= bytes - from_reserve;
}

// The reserve pays for them. So all together get one VM's part of it, and what no VM uses.
bool SwapThrottle::Account::allows_optional_writes() const {
  const double full = throttle_.budget_for(tuning::kWriteReserveTime);
  const auto parts = static_cast<double>(std::max<size_t>(throttle_.accounts_.size(), 2));
  return !throttle_.has_budget() || throttle_.reserve_bytes_ > full - full / parts;
}

pb::Throttle SwapThrottle::Account::held_by() const {
  const bool is_recent = throttle_.loop_.now() < held_at_ + tuning::kThrottleShowsFor;
  return is_recent ? held_by_ : pb::NOT_THROTTLED;
}

void SwapThrottle::Account::refill_rate(Duration elapsed) {
  const double pages_per_second = static_cast<double>(spec_.swap_rate_bytes()) / kPageSize;
  rate_pages_ = std::min(rate_pages_ + pages_per_second * seconds(elapsed),
                         pages_per_second * seconds(tuning::kSwapRateBurstTime));
}

SwapThrottle::SwapThrottle(Loop& loop, uint64_t bytes_per_day,
                           std::function<uint64_t()> written_bytes)
    : loop_(loop),
      bytes_per_second_(static_cast<double>(bytes_per_day) / seconds(24h)),
      written_bytes_(std::move(written_bytes)),
      reserve_bytes_(budget_for(tuning::kWriteReserveTime)) {
  if (has_budget()) refilling_.spawn(refill_loop());
}

// The debt is bounded, since it may have been run up under a far larger budget.
void SwapThrottle::carry_over(uint64_t spent_bytes, std::function<void(uint64_t)> on_spent) {
  const double full = budget_for(tuning::kWriteReserveTime);
  reported_bytes_ = static_cast<double>(spent_bytes);
  reserve_bytes_ = std::max(full - reported_bytes_, -full);
  on_spent_ = std::move(on_spent);
}

Task<> SwapThrottle::refill_loop() {
  while (has_budget() || std::ranges::any_of(accounts_, &Account::is_limited)) {
    const Time start = loop_.now();
    co_await loop_.sleep(tuning::kThrottleRefillInterval);
    const Duration elapsed = loop_.now() - start;
    if (has_budget()) pay_out_budget(elapsed);
    for (Account* account : accounts_) {
      account->refill_rate(elapsed);
      account->refilled_.notify();
    }
  }
}

void SwapThrottle::pay_out_budget(Duration elapsed) {
  const uint64_t written = written_bytes_();
  reserve_bytes_ += static_cast<double>(static_cast<int64_t>(charged_bytes_ - written));
  charged_bytes_ = written;
  const double income = budget_for(elapsed);
  const double shared =
      income - std::clamp(-reserve_bytes_, 0.0, income * tuning::kMaxWriteDebtShare);
  const auto vms = static_cast<double>(accounts_.size());
  reserve_bytes_ += income;
  for (Account* account : accounts_) {
    const double paid =
        std::min(shared / vms, budget_for(tuning::kWriteShareTime) / vms - account->share_bytes_);
    account->share_bytes_ += paid;
    reserve_bytes_ -= paid;
  }
  reserve_bytes_ = std::min(reserve_bytes_, budget_for(tuning::kWriteReserveTime));
  if (on_spent_) report_spent();
}

// The next daemon's VMs start without shares, so what is left of those goes to its reserve.
void SwapThrottle::report_spent() {
  double left = reserve_bytes_;
  for (const Account* account : accounts_) left += account->share_bytes_;
  const double spent = std::max(budget_for(tuning::kWriteReserveTime) - left, 0.0);
  if (std::abs(spent - reported_bytes_) < budget_for(tuning::kSpentBudgetStep)) return;
  reported_bytes_ = spent;
  on_spent_(static_cast<uint64_t>(spent));
}

}  // namespace tierswap
