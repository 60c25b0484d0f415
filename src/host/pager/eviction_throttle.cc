#include "host/pager/eviction_throttle.h"

namespace tierswap {
namespace {

constexpr uint32_t kMostAway = 4096;
constexpr uint32_t kLeastQuotaSlack = 16;

// A guest that has this many vacant frames can wait until the shard has worked off its backlog.
constexpr int64_t kFramesToWaitWith = 5;
constexpr uint32_t kUrgentBatch = 8;
constexpr uint32_t kUsualBatch = 16;

// Victims that take this long may be waiting for the pool, and others are tried beside them.
constexpr Duration kStuckTime = 40ms;
// If they wait for room, others would only join them; but some may need no write, and so no room.
constexpr Duration kStuckForRoomTime = 1s;

uint32_t most_away(uint32_t resident_limit) {
  return std::clamp(resident_limit / 4, 2U, kMostAway);
}

// A vacant frame is one more page stored, so a tight quota limits them.
uint32_t most_away_within_quota(const Paging& paging) {
  const uint64_t pages = paging.memory->pages();
  const uint64_t quota = paging.backend.space.spec().quota_bytes() / kPageSize;
  const uint64_t most = most_away(paging.resident_limit);
  if (quota >= pages) return most;
  return std::min(most, quota + paging.resident_limit - pages);
}

}  // namespace

uint64_t EvictionThrottle::least_quota(uint32_t pages, uint32_t resident_limit) {
  if (resident_limit >= pages) return 0;
  return pages - resident_limit + std::min(most_away(resident_limit), kLeastQuotaSlack);
}

EvictionThrottle::EvictionThrottle(const Paging& paging, const Frames& frames)
    : paging_(paging),
      frames_(frames),
      most_away_(most_away_within_quota(paging)),
      headroom_(most_away_ / 2) {}

void EvictionThrottle::on_frame_wanted() {
  headroom_.on_frame_wanted(paging_.loop.now(), typical_swap_out());
}

uint32_t EvictionThrottle::victims_wanted(uint32_t victims, bool stuck) const {
  if (frames_.vacant() >= frames_.absent()) return 0;  // Everything fits.
  const int64_t away = frames_.vacant() + victims;
  const int64_t most_victims = std::min(most_away_, (stuck ? 2 : 1) * window_.pages());
  if (!stuck && (away >= headroom_.low() || victims > window_.batch())) return 0;
  const int64_t goal = stuck ? most_away_ : headroom_.high();
  return std::clamp<int64_t>(std::min(goal - away, most_victims - victims), 0, window_.batch());
}

uint32_t EvictionThrottle::victims_admitted(double room_in_backlog) const {
  if (room_in_backlog > 0) return std::max(kUsualBatch, static_cast<uint32_t>(room_in_backlog));
  return frames_.vacant() < kFramesToWaitWith ? kUrgentBatch : 0;
}

Duration EvictionThrottle::patience() const {
  return paging_.backend.backpressure.is_short_of_room() ? kStuckForRoomTime
                                                         : kStuckTime + 2 * typical_swap_out();
}

}  // namespace tierswap
