#include "manager/outgoing.h"

#include "base/rare_path.h"

namespace tierswap {
namespace {

constexpr Duration kTryFor = 6s;
constexpr size_t kMostConsidered = 1024;

}  // namespace

bool Outgoing::review(Time now) {
  const bool was_draining = std::exchange(all_, membership_.leaving());
  if (all_) return !was_draining;

  std::erase_if(chosen_, [this](SegmentKey key) { return !store_.find(key); });
  if (!chosen_.empty() && now < chosen_until_) return false;
  chosen_.clear();
  const uint64_t refused = std::exchange(refused_bytes_, 0);
  if (refused > 0 && !grants_.has_room_to_repair(refused)) choose(refused);
  chosen_until_ = now + kTryFor;
  return !chosen_.empty();
}

// Picks segments that fit on a node which does not hold them, going round the store over time.
void Outgoing::choose(uint64_t bytes) {
  std::map<PoolNodeId, uint64_t> rooms = peers_.rooms();
  for (size_t seen = 0; seen < kMostConsidered && bytes > 0; ++seen) {
    last_considered_ = store_.first_after(last_considered_);
    if (!last_considered_) continue;
    const SegmentKey key = *last_considered_;
    const StoredSegment* segment = store_.find(key);
    if (!segment || chosen_.contains(key) || !is_ours_to_move(key)) continue;
    const uint64_t space = store_.space_for(segment->bytes);
    for (auto& [node, room] : rooms) {
      if (node == partners_.of(key).node || room < space) continue;
      rare_path<"repair: a segment is moved to make room">();
      chosen_.insert(key);
      room -= space;
      bytes -= std::min(bytes, space);
      break;
    }
  }
}

// If both holders gave a segment away at once, it would need room on two nodes.
bool Outgoing::is_ours_to_move(SegmentKey key) const {
  const Stamp partner = partners_.of(key);
  return partner.run != 0 && (key.name.count % 2 == 0) == (membership_.self() < partner.node);
}

}  // namespace tierswap
