#include "host/mover/spare_room.h"

#include <cmath>

#include "host/mover/tuning.h"

namespace tierswap {
namespace {

int64_t share_of_capacity(const LocalRoom& room, double share) {
  return std::llround(share * static_cast<double>(room.capacity_bytes));
}

Shortfall shortfall_of(int64_t there, int64_t wanted) {
  return {wanted - there, static_cast<double>(wanted - there) / static_cast<double>(wanted)};
}

}  // namespace

int64_t wanted_spare_bytes(const LocalRoom& room, double pool_free_share) {
  const double share = std::lerp(tuning::kMinLocalSpareShare, tuning::kMaxLocalSpareShare,
                                 ramp(pool_free_share, 0, tuning::kRoomyPoolFreeShare));
  return std::max(share_of_capacity(room, share), 2 * static_cast<int64_t>(room.headroom_bytes));
}

Shortfall urgent_shortfall(const LocalRoom& room, double pool_free_share) {
  const Shortfall spare = shortfall_of(room.spare_bytes, wanted_spare_bytes(room, pool_free_share));
  const int64_t cushion =
      std::max(share_of_capacity(room, tuning::kMinLocalSpareShare), tuning::kMinCushionBytes);
  // Free extents that the index is about to take are not spare.
  const Shortfall extents = shortfall_of(
      std::min(static_cast<int64_t>(room.free_extent_bytes), room.spare_bytes), cushion);
  return {std::min(spare.bytes, extents.bytes), std::min(spare.share, extents.share)};
}

}  // namespace tierswap
