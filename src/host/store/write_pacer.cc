#include "host/store/write_pacer.h"

#include <queue>

#include "base/deferred.h"
#include "host/store/tuning.h"

namespace tierswap {
namespace {

// With fewer, a guest's next batch would not be ready when its turn comes.
constexpr uint64_t kIntervalsToQueue = 4;

}  // namespace

uint64_t WritePacer::prompt_part(uint64_t room, uint64_t paced) {
  const uint64_t held = std::min(room, paced);
  return room - held + held / tuning::kPacingIntervalsPerRoom * kIntervalsToQueue;
}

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

// A write that comes straight back keeps its place.
Task<> WritePacer::wait(VmId vm) {
  std::list<Promise<>>& queue = waiters_[vm];
  const auto turn = queue.emplace(is_resuming_ ? queue.begin() : queue.end());
  const Deferred leave([&] { queue.erase(turn); });
  if (scope_.size() == 0) scope_.spawn(resume_loop());
  co_await turn->future();
}

// The VMs take turns, since no share holds them back once pacing has ended. Once one of a VM's
// writes is held back again, the rest are not woken. Thousands may be waiting, and would take the
// loop's time from those that make room.
Task<> WritePacer::resume_loop() {
  while (!waiters_.empty()) {
    co_await has_room_.wait(interval_end_);
    is_resuming_ = true;
    std::queue<VmId> turns;
    for (const auto& [vm, queue] : waiters_) turns.push(vm);
    for (; !turns.empty(); turns.pop()) {
      const std::list<Promise<>>& queue = waiters_.at(turns.front());
      const size_t before = queue.size();
      if (before > 0) Promise<>(queue.front()).set();
      if (queue.size() < before) turns.push(turns.front());
    }
    is_resuming_ = false;
    std::erase_if(waiters_, [](const auto& it) { return it.second.empty(); });
  }
}

bool WritePacer::is_standing() const {
  const Time now = loop_.now();
  return now <= holding_until_ && now - holding_since_ >= tuning::kOverloadedAfter;
}

}  // namespace tierswap
