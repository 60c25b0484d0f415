#include "host/placement/rate_ranking.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tierswap {
namespace {

constexpr float kPrefetchCost = 0.05;  // In faults. It takes a read, but nobody waits.
// Demoting a page takes two writes, which are wasted if it is then changed or freed. This keeps
// the pages of a VM that rewrites its memory in order out of the pool, cheap as they are to read.
constexpr float kWastedDemotionCost = 0.5;
constexpr float kChangedShareSamples = 256;
constexpr float kMemorySeconds = 4;
// A VM starts as if it had had this many faults at the shard's rate. Otherwise, of guests that
// have only filled their memory so far, the first to start would lose all its pages to the pool.
constexpr float kPriorCost = 8;
// Spread over a small VM's few pages, that would keep them warm for ever. So the rate also falls
// with the square of the time for which the VM has been idle, and has halved after this long.
constexpr Duration kIdleTime = 8s;
constexpr uint32_t kMinBytes = 256;  // Keeping track of a page takes room too.

// A promotion costs a write, so a page must first show that it lasts: three reads, each within this
// long of the last. Such a page will be read several times more before its minimum stay is over.
constexpr uint32_t kStreakTicks = 8s / RateRanking::kTick;
constexpr uint32_t kStreakToPromote = 2;
// A busy VM's unchanged pages would otherwise stay in the pool for ever. They are also promoted if
// pages like them are read this many times as often as the shard's are. See journal/2963.
constexpr float kRateOverShardToPromote = 3;

}  // namespace

void SwapInRate::advance(Time now) {
  const auto elapsed = static_cast<float>(seconds(now - std::exchange(updated, now)));
  const float forgotten = -std::expm1(-std::max(elapsed, 0.F) / kMemorySeconds);
  cost -= cost * forgotten;
  page_seconds += (static_cast<float>(pages) * kMemorySeconds - page_seconds) * forgotten;
}

void RateRanking::on_swap_out(Heat& heat, Change change, Time now) {
  advance(now);
  const auto history = std::bit_cast<History>(heat);
  if (history.was_read()) count_outcome(change);
  if (history.event() == Event::written && change == Change::dirty)
    charge(history, kWastedDemotionCost);
  const bool soon = ticks_between(history.tick, tick_) <= kStreakTicks / 2;
  record(heat, Event::written, soon ? history.streak : 0);
}

void RateRanking::on_swap_in(Heat& heat, Need need, Time now) {
  advance(now);
  const auto history = std::bit_cast<History>(heat);
  const Event before = history.event();
  charge(history,
         (need == Need::prefetch ? kPrefetchCost : 1) + changed_share_ * kWastedDemotionCost);

  // A disk's page is first prefetched and then read, for one use.
  uint32_t streak = history.streak;
  if (before != Event::prefetched) streak = std::min(streak + 1, kStreakToPromote);
  // Where a swap-out came between two reads, each half of the round has half of the time.
  const uint32_t soon = before == Event::written ? kStreakTicks / 2 : kStreakTicks;
  if (before == Event::none || ticks_between(history.tick, tick_) > soon) streak = 0;
  record(heat, need == Need::prefetch ? Event::prefetched : Event::read, streak);
}

void RateRanking::on_free(Heat& heat, Time now) {
  if (heat.bits == 0) return;
  advance(now);
  const auto history = std::bit_cast<History>(heat);
  if (history.was_read()) {
    count_outcome(Change::dirty);
  } else {
    charge(history, kWastedDemotionCost);
  }
  record(heat, Event::none, 0);
}

// Notes what became of a page after its swap-in.
void RateRanking::count_outcome(Change change) {
  changed_share_ += ((change == Change::dirty ? 1.F : 0.F) - changed_share_) / kChangedShareSamples;
}

void RateRanking::charge(History history, float cost) {
  if (history.event() != Event::none) risks_[history.last_event].charge(history.tick, cost);
  cost_in_tick_ += cost;
  vm_.cost += cost;
  shard_.cost += cost;
}

void RateRanking::record(Heat& heat, Event event, uint32_t streak) {
  const auto history = std::bit_cast<History>(std::exchange(heat, {}));
  last_event_ = vm_.updated;
  activity_ = 1;
  if (history.event() != Event::none) {
    risks_[history.last_event].remove(history.tick);
    --vm_.pages;
    --shard_.pages;
  }
  if (event == Event::none) return;
  risks_[std::to_underlying(event)].add();
  ++vm_.pages;
  ++shard_.pages;
  heat = std::bit_cast<Heat>(History{tick_, std::to_underlying(event), streak});
}

void RateRanking::advance(Time now) {
  const auto tick = static_cast<uint32_t>(now.time_since_epoch() / kTick % (1U << kTickBits));
  if (tick == tick_) return;
  tick_ = tick;
  vm_.advance(now);
  shard_.advance(now);
  rate_ = (vm_.cost + kPriorCost) / (vm_.page_seconds + kPriorCost / shard_.per_page());
  const auto idle = static_cast<float>(seconds(now - last_event_) / seconds(kIdleTime));
  activity_ = 1 / (1 + idle * idle);
  for (AgeRisks& risks : risks_) risks.advance(tick, cost_in_tick_, vm_.pages);
  cost_in_tick_ = 0;
}

float RateRanking::warmth(Heat heat, uint32_t bytes, Time now) {
  if (heat.bits == 0) return 0;
  advance(now);
  return rate_of(std::bit_cast<History>(heat)) / static_cast<float>(std::max(bytes, kMinBytes));
}

float RateRanking::rate_of(History history) const {
  return activity_ * rate_ * risks_[history.last_event].risk(history.tick);
}

// The cleaner drops swap-cache copies first, at no cost, so there is no reason to drop one earlier.
bool RateRanking::keeps_copy(Heat, Need, Tier) const { return true; }

// Only a swap disk's pages are ever read twice with no swap-out between.
bool RateRanking::caches_read(Heat heat) const {
  return risks_[std::bit_cast<History>(heat).last_event].has_recent_swap_ins();
}

bool RateRanking::promotes(Heat heat, Time) const {
  const auto history = std::bit_cast<History>(heat);
  const float high_rate = kRateOverShardToPromote * shard_.per_page();
  return history.streak >= kStreakToPromote ||
         (history.event() == Event::written && rate_of(history) > high_rate);
}

}  // namespace tierswap
