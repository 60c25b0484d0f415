#include "host/placement/rate_ranking.h"

#include <bit>
#include <cmath>

namespace tierswap {
namespace {

constexpr Duration kTick = 250ms;
constexpr uint32_t kTicks = 1U << AgeHistogram::kTickBits;

constexpr float kPrefetchCost = 0.05F;  // In faults. It takes a read, but nobody waits.
constexpr float kMemorySeconds = 4;
// The weight of the prior. A cell starts as if it had seen this many swap-ins at its row's rate,
// and a row likewise at the VM's rate.
constexpr float kPriorCost = 8;
constexpr float kPriorPageSeconds = 100;  // The prior for the exit rate: this long with none.
constexpr uint32_t kMinBytes = 256;       // Keeping track of a page takes room too.

constexpr float kYouthSeconds = 10;
constexpr float kTurnoverSeconds = 60;
constexpr float kWastedDemotionCost = 0.2F;
constexpr float kMaxTurnover = 0.03F;

// A promotion costs a write, so a page must first show that it lasts: three reads, each within this
// long of the last. Such a page will be read several times more before its minimum stay is over.
constexpr uint32_t kStreakTicks = 8s / kTick;
constexpr uint32_t kStreakToPromote = 2;

}  // namespace

void RateRanking::on_swap_out(Heat& heat, Time now) {
  advance(now);
  const auto history = std::bit_cast<History>(heat);
  Kind kind = static_cast<Kind>(history.kind);
  if (kind == Kind::unknown) kind = Kind::written;
  if (kind == Kind::prefetched) kind = Kind::written_after_prefetch;
  if (kind == Kind::read) kind = Kind::written_after_miss;
  if (kind == Kind::read_in_streak) kind = Kind::written_after_streak;
  record_event(heat, kind, ticks_since(history) > kStreakTicks / 2 ? 0 : history.streak);
}

void RateRanking::on_swap_in(Heat& heat, Need need, Time now) {
  advance(now);
  const auto history = std::bit_cast<History>(heat);
  const auto before = static_cast<Kind>(history.kind);
  const float cost = need == Need::prefetch ? kPrefetchCost : 1;
  rows_[history.kind].cells[AgeHistogram::class_of(history.tick, tick_)].cost += cost;
  whole_vm_.cost += cost;
  turnover_.cost += 1;

  // A disk's page is first prefetched and then read, for one use.
  uint32_t streak = history.streak;
  if (before != Kind::prefetched) streak = std::min(streak + 1, kStreakToPromote);
  // Where a swap-out came between two reads, each half of the round has half of the time.
  const uint32_t soon = before < Kind::prefetched ? kStreakTicks / 2 : kStreakTicks;
  if (before == Kind::unknown || ticks_since(history) > soon) streak = 0;
  const Kind missed = streak > 0 ? Kind::read_in_streak : Kind::read;
  record_event(heat, need == Need::prefetch ? Kind::prefetched : missed, streak);
}

void RateRanking::on_free(Heat& heat, Time now) {
  if (heat.bits == 0) return;
  advance(now);
  const auto kind = static_cast<Kind>(std::bit_cast<History>(heat).kind);
  if (kind < Kind::prefetched) turnover_.cost += 1;  // Otherwise its swap-in has counted.
  record_event(heat, Kind::unknown, 0);
}

uint32_t RateRanking::ticks_since(History history) const { return (tick_ - history.tick) % kTicks; }

void RateRanking::record_event(Heat& heat, Kind kind, uint32_t streak) {
  const auto history = std::bit_cast<History>(std::exchange(heat, {}));
  if (Row& row = rows_[history.kind]; history.kind != 0) {
    row.ages.add(history.tick, -1);
    row.cells[AgeHistogram::class_of(history.tick, tick_)].exits += 1;
  }
  if (kind == Kind::unknown) return;
  rows_[std::to_underlying(kind)].ages.add(tick_, 1);
  heat = std::bit_cast<Heat>(History{tick_, std::to_underlying(kind), streak});
}

void RateRanking::advance(Time now) {
  const auto tick = static_cast<uint32_t>(now.time_since_epoch() / kTick % kTicks);
  if (tick == tick_) return;
  const auto elapsed = static_cast<float>(seconds((tick - tick_) % kTicks * kTick));
  tick_ = tick;
  int64_t pages = 0;
  for (const Row& row : rows_) pages += row.ages.total();
  whole_vm_.pass(elapsed, pages, kMemorySeconds);
  turnover_.pass(elapsed, pages, kTurnoverSeconds);
  turnover_.rate = turnover_.cost / (turnover_.page_seconds + 1);
  whole_vm_.rate = (whole_vm_.cost + 1) / (whole_vm_.page_seconds + 1);
  for (Row& row : rows_) {
    const float expected = row.pooled_rate(whole_vm_.rate);
    for (int age_class = 0; Cell & cell : row.cells) {
      // What is learnt of old pages stays true for longer.
      const auto age = static_cast<float>(seconds(kTick * (1 << age_class)));
      cell.pass(elapsed, row.ages.population(age_class++), (kMemorySeconds + age) / 2);
      cell.rate = cell.estimate(expected) + demotion_risk(age);
    }
    row.look_ahead();
    row.ages.advance(tick);
  }
}

float RateRanking::Row::pooled_rate(float expected) const {
  Cell all;
  for (const Cell& cell : cells) {
    all.cost += cell.cost;
    all.page_seconds += cell.page_seconds;
  }
  return all.estimate(expected);
}

// A page that is not read while young may be about to be. So a cell's rate becomes the best that
// keeping its pages until any later age would give, counting only those that are still there.
void RateRanking::Row::look_ahead() {
  struct Stay {
    float seconds;  // In a cell, on average.
    float survivors;
  };
  const auto stay = [&](int age_class, float share) {
    const Cell& cell = cells[age_class];
    const float width = share * AgeHistogram::width(age_class) * static_cast<float>(seconds(kTick));
    const float exit_rate = cell.exits / (cell.page_seconds + kPriorPageSeconds) + 1e-4F;
    const float leavers = -std::expm1(-exit_rate * width);
    return Stay{leavers / exit_rate, 1 - leavers};
  };
  std::array<Stay, AgeHistogram::kClasses> stays{};
  for (int age_class = 0; age_class < AgeHistogram::kClasses; ++age_class)
    stays[age_class] = stay(age_class, 1);

  for (int first = 0; first < AgeHistogram::kClasses; ++first) {
    auto [time, survivors] = stay(first, 0.5F);
    float saved = time * cells[first].rate;
    for (int later = first + 1; later < AgeHistogram::kClasses; ++later) {
      time += survivors * stays[later].seconds;
      saved += survivors * stays[later].seconds * cells[later].rate;
      survivors *= stays[later].survivors;
      cells[first].rate = std::max(cells[first].rate, saved / time);
    }
  }
}

// A page that is scanned or freed soon after its demotion wastes two writes. Of idle pages, that is
// likelier for the young, and in a VM that does so now and then. It is capped far below the rates
// that earn DRAM, or a scanner would get that too.
float RateRanking::demotion_risk(float age) const {
  return kPrefetchCost / (age + kYouthSeconds) +
         kWastedDemotionCost * std::min(turnover_.rate, kMaxTurnover);
}

void RateRanking::Cell::pass(float elapsed, int64_t pages, float memory) {
  const float forgotten = -std::expm1(-elapsed / memory);
  cost -= cost * forgotten;
  exits -= exits * forgotten;
  page_seconds += (static_cast<float>(pages) * memory - page_seconds) * forgotten;
}

float RateRanking::Cell::estimate(float expected_rate) const {
  return (cost + kPriorCost) / (page_seconds + kPriorCost / expected_rate);
}

float RateRanking::warmth(Heat heat, uint32_t bytes, Time now) {
  if (heat.bits == 0) return 0;
  advance(now);
  const auto history = std::bit_cast<History>(heat);
  const Cell& cell = rows_[history.kind].cells[AgeHistogram::class_of(history.tick, tick_)];
  return cell.rate / static_cast<float>(std::max(bytes, kMinBytes));
}

// The cleaner drops swap-cache copies first, at no cost, so there is no reason to drop one earlier.
bool RateRanking::keeps_copy(Heat, Need, Tier) const { return true; }

// Only a swap disk's pages are ever read twice with no swap-out between.
bool RateRanking::caches_read(Heat heat) const {
  const auto& cells = rows_[std::bit_cast<History>(heat).kind].cells;
  return std::ranges::any_of(cells, [](const Cell& cell) { return cell.cost >= 1; });
}

bool RateRanking::promotes(Heat heat, Time) const {
  return std::bit_cast<History>(heat).streak >= kStreakToPromote;
}

}  // namespace tierswap
