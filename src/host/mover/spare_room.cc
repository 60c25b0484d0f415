#include "host/mover/spare_room.h"

#include <cmath>

namespace tierswap {
namespace {

int64_t share_of_capacity(const LocalRoom& room, double share) {
  return std::llround(share * static_cast<double>(room.capacity_bytes));
}

int64_t filled_in(const LocalRoom& room, Duration time) {
  return std::llround(room.peak_bytes_per_second * seconds(time));
}

int64_t cushion_of(const LocalRoom& room) {
  return std::max(share_of_capacity(room, tuning::kMinLocalSpareShare),
                  filled_in(room, tuning::kCushionTime));
}

Shortfall shortfall_of(int64_t there, int64_t wanted) {
  return {wanted - there, static_cast<double>(wanted - there) / static_cast<double>(wanted)};
}

}  // namespace

bool is_in_storm(const LocalRoom& room) {
  return room.bytes_per_second >= tuning::kMinStormShare * room.peak_bytes_per_second;
}

int64_t wanted_spare_bytes(const LocalRoom& room, double pool_free_share) {
  const double share = std::lerp(tuning::kMinLocalSpareShare, tuning::kMaxLocalSpareShare,
                                 ramp(pool_free_share, 0, tuning::kRoomyPoolFreeShare));
  return std::max(share_of_capacity(room, share), 2 * static_cast<int64_t>(room.headroom_bytes));
}

Shortfall urgent_shortfall(const LocalRoom& room, double pool_free_share) {
  const Shortfall spare = shortfall_of(room.spare_bytes, wanted_spare_bytes(room, pool_free_share));
  // The cushion counts only as far as the part that must lie in free extents is there.
  const double in_extents = static_cast<double>(room.free_extent_bytes) /
                            static_cast<double>(filled_in(room, tuning::kFreeExtentsTime));
  const int64_t backed = std::llround(in_extents * static_cast<double>(cushion_of(room)));
  const Shortfall cushion = shortfall_of(std::min(backed, room.spare_bytes), cushion_of(room));
  return {std::min(spare.bytes, cushion.bytes), std::min(spare.share, cushion.share)};
}

uint64_t storm_reserve_bytes(const LocalRoom& room) {
  const int64_t spendable = share_of_capacity(room, tuning::kMaxLocalSpareShare) - cushion_of(room);
  const int64_t in_gaps =
      std::max(share_of_capacity(room, tuning::kMinShareInGaps), cushion_of(room));
  return std::max<int64_t>(std::min({share_of_capacity(room, tuning::kStormReserveShare), spendable,
                                     room.spare_bytes - in_gaps}),
                           0);
}

bool lacks_storm_reserve(const LocalRoom& room) {
  return room.free_extent_bytes + share_of_capacity(room, tuning::kStormReserveSlackShare) <
         storm_reserve_bytes(room);
}

}  // namespace tierswap
