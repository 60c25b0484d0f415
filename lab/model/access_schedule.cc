#include "model/access_schedule.h"

#include <algorithm>

namespace tierswap {
namespace {

constexpr size_t kMaxAccesses = 20'000'000;
// No guest goes faster than this, even flat out; nor warms faster than its pages can be saved.
constexpr Duration kFastestAccess = 100ns;
constexpr Duration kWarmingAccess = 40us;

}  // namespace

AccessSchedule schedule_of(const Replay& replay, uint32_t resident_limit, Duration end) {
  AccessSchedule schedule{.pages = replay.pages, .resident_limit = resident_limit};
  Duration now = replay.start;
  for (const PageNo page : replay.warm ? replay.warming_order() : std::vector<PageNo>{}) {
    schedule.accesses.push_back({now += kWarmingAccess, page, Op::write});
  }
  const std::vector<Access>& all = replay.trace->accesses;
  Duration position = replay.enter_at;
  auto next = std::ranges::lower_bound(all, position, {}, &Access::time);
  while (next != all.end() && schedule.accesses.size() < kMaxAccesses) {
    const auto pause =
        replay.speed > 0 ? (next->time - position) / replay.speed_at(now) : Duration{};
    now += std::max(kFastestAccess, std::chrono::duration_cast<Duration>(pause));
    if (now >= end) break;
    schedule.accesses.push_back({now, next->page, next->op});
    position = next->time;
    if (++next == all.end() && replay.loop) {
      next = all.begin();
      position = {};
    }
  }
  return schedule;
}

}  // namespace tierswap
