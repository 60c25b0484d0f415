#include "host/placement/learning_set.h"

#include <algorithm>
#include <cmath>

namespace tierswap {
namespace {

constexpr uint32_t kMaxStepsPerArrival = 128;
constexpr uint32_t kMinArrivalsPerLap = 32;

constexpr uint8_t kLapsAwaited = 15;
constexpr uint8_t kLapsSafe = 2;
constexpr uint8_t kLapsAsVictim = 8;
constexpr uint32_t kMaxSpared = 1024;
constexpr int kSafeRank = ReuseModel::kRanks;
static_assert(kSafeRank < VictimList::kRanks);

constexpr float kPrefetchedUseCost = 0.1F;  // In faults. It takes a read, but nobody waits.
constexpr float kUseHalfLifeLaps = 48;
constexpr float kFrequencyPerDoubling = 32;
constexpr float kVictimsKeptEachLap = 0.75F;

VictimList empty_victim_list(size_t pages) { return VictimList(pages / 16 + 1); }

}  // namespace

ReuseModel::Kind LearningSet::Page::kind() const {
  return {std::min((frequency + 14) / 16, ReuseModel::kFrequencyClasses - 1), streamed};
}

void LearningSet::Page::end_lap() {
  if (recent > 0) --recent;
  if (age < UINT8_MAX) ++age;
  if (!was_used()) return;
  const float doublings = static_cast<float>(frequency - 1) / kFrequencyPerDoubling -
                          static_cast<float>(age) / kUseHalfLifeLaps;
  const float uses = 1 + (frequency == 0 ? 0 : std::exp2(doublings));
  frequency = 1 + std::lround(kFrequencyPerDoubling * std::log2(uses));
  streamed = use == Use::prefetched;
  use = Use::none;
  age = 0;
}

LearningSet::LearningSet(uint32_t pages, AccessBits* accessed)
    : pages_(pages),
      accessed_(accessed),
      steps_per_arrival_(std::clamp(pages / kMinArrivalsPerLap, 1U, kMaxStepsPerArrival)),
      listed_(empty_victim_list(pages)),
      listed_before_(empty_victim_list(pages)) {}

void LearningSet::insert(PageNo page, Need need, Time) {
  Page& state = pages_[page];
  if (state.resident) return;
  if (state.recent > 0 && need != Need::prefetch) victims_missed_ += 1;
  state.resident = true;
  ++resident_count_;
  if (need == Need::prefetch && sees_use()) {
    // The hand advances only once the page is used, so a burst of prefetches ages no other page.
    accessed_->take(page);
    state.use = Use::awaited;
    state.recent = kLapsAwaited;
  } else {
    state.use = need == Need::prefetch ? Use::prefetched : Use::direct;
    state.recent = kLapsSafe;
    steps_owed_ += steps_per_arrival_;
  }
  const uint64_t steps = std::min(steps_owed_, 4UL * steps_per_arrival_);
  steps_owed_ -= steps;
  sweep(steps);
}

void LearningSet::erase(PageNo page) {
  if (pages_[page].resident) --resident_count_;
  pages_[page] = {};
}

std::optional<PageNo> LearningSet::evict(Time) {
  // A guest can set bits as fast as they are taken, so only so many pages are spared.
  for (uint32_t spared = 0; resident_count_ > 0;) {
    VictimList& list =
        listed_.lowest_rank() < listed_before_.lowest_rank() ? listed_ : listed_before_;
    const int listed_rank = list.lowest_rank();
    if (listed_rank == VictimList::kRanks) {
      sweep(steps_per_arrival_);
      continue;
    }
    const PageNo page = list.take(listed_rank);
    Page& state = pages_[page];
    if (!state.resident) continue;
    poll_accessed_bit(page);
    const bool warmed = state.was_used() || rank(state) > listed_rank + 1;
    if (warmed && ++spared < std::min(kMaxSpared, resident_count_)) continue;
    state.resident = false;
    state.recent = kLapsAsVictim;
    --resident_count_;
    return page;
  }
  return std::nullopt;
}

Presence LearningSet::presence(PageNo page) {
  const Page& state = pages_[page];
  if (!state.resident) return Presence::absent;
  if (state.use == Use::awaited) poll_accessed_bit(page);
  return state.use == Use::awaited ? Presence::unused : Presence::used;
}

float LearningSet::price() const {
  const float misses_per_lap = (victims_missed_ + 1) / (victim_laps_ + 64);
  return misses_per_lap * static_cast<float>(steps_per_arrival_) /
         static_cast<float>(pages_.size());
}

void LearningSet::poll_accessed_bit(PageNo page) {
  Page& state = pages_[page];
  if (!sees_use() || !accessed_->take(page)) return;
  if (state.use == Use::none) state.use = Use::direct;
  if (state.use != Use::awaited) return;
  state.use = Use::prefetched;
  state.recent = 0;
  steps_owed_ += steps_per_arrival_;
}

void LearningSet::sweep(uint64_t steps) {
  for (; steps > 0; --steps) {
    visit(hand_);
    if (++hand_ < pages_.size()) continue;
    hand_ = 0;
    model_.learn();
    victims_missed_ *= kVictimsKeptEachLap;
    victim_laps_ *= kVictimsKeptEachLap;
    listed_before_ = std::exchange(listed_, empty_victim_list(pages_.size()));
  }
}

void LearningSet::visit(PageNo page) {
  Page& state = pages_[page];
  if (state.resident) poll_accessed_bit(page);
  if (!state.resident && state.recent > 0) victim_laps_ += 1;
  const bool watched = sees_use() || !state.resident || state.was_used();
  if (watched && state.frequency != 0) {
    const float cost = state.use == Use::direct ? 1 : kPrefetchedUseCost;
    model_.observe(state.kind(), state.age, state.was_used() ? cost : 0);
  }
  state.end_lap();
  if (state.resident) listed_.offer(page, rank(state));
}

int LearningSet::rank(const Page& page) const {
  if (page.recent > 0) return kSafeRank;
  return page.frequency == 0 ? 0 : model_.rank(page.kind(), page.age);
}

}  // namespace tierswap
