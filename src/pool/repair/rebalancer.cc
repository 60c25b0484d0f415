#include "pool/repair/rebalancer.h"

#include "base/rare_path.h"
#include "pool/repair/tuning.h"

namespace tierswap {
namespace {

double size_of(const Load& load) { return static_cast<double>(load.used_bytes + load.room_bytes); }
double fullness(const Load& load) { return static_cast<double>(load.used_bytes) / size_of(load); }

}  // namespace

bool Rebalancer::review(Time now) {
  const bool was_draining = std::exchange(all_, membership_.leaving());
  if (all_) return !was_draining;

  std::erase_if(chosen_, [this](const auto& move) { return !store_.find(move.first); });
  if (!chosen_.empty() && (++reviews_ < tuning::kMinRebalancePasses || now < chosen_until_))
    return false;
  chosen_.clear();
  const uint64_t refused = std::exchange(refused_bytes_, 0);
  makes_room_ = refused > 0 && !grants_.has_room_to_repair(refused);
  makes_room_ ? make_room(refused) : even_out(now);
  reviews_ = 0;
  chosen_until_ = now + tuning::kMinRebalanceAttemptTime;
  return !chosen_.empty();
}

std::optional<PoolNodeId> Rebalancer::destination(SegmentKey key) const {
  const auto found = chosen_.find(key);
  return found == chosen_.end() ? std::nullopt : std::optional(found->second);
}

uint64_t Rebalancer::overdue_bytes() const {
  if (!membership_.leaving()) return replicas_.overdue_bytes();
  // A segment that only this node has needs two.
  const uint64_t left = store_.used() - std::min(store_.used(), handed_over_bytes_);
  return left + std::min(left, replicas_.single_copy_bytes());
}

uint64_t Rebalancer::space_of(SegmentKey key) const {
  const StoredSegment* segment = store_.find(key);
  return segment ? store_.space_for(segment->stored_bytes()) : 0;
}

// Such a move is a repair, so it may use the reserve of a node that has not begun to use it.
void Rebalancer::make_room(uint64_t bytes) {
  Rooms rooms;
  for (const auto& [node, load] : peers_.loads()) {
    if (load.room_bytes > 0) rooms[node] = load.room_bytes + grants_.reserve_for_repairs();
  }
  choose(bytes, std::move(rooms));
  if (!chosen_.empty()) rare_path<"repair: a segment is moved to make room">();
}

void Rebalancer::even_out(Time now) {
  const Rooms transfers = is_repair_under_way(now) ? Rooms() : bytes_due_to_emptier_nodes();
  uneven_since_ = transfers.empty() ? kNever : std::min(uneven_since_, now);
  const bool is_urgent = std::exchange(has_starved_owner_, false);
  if (transfers.empty() || (!is_urgent && now < uneven_since_ + tuning::kRebalanceAfter)) return;
  uint64_t bytes = 1;
  for (const auto& [node, transfer] : transfers) bytes += transfer;
  // The store is in order of owners, and each of them should end up on every node.
  choose(bytes, transfers, 1 + store_.used() / (3 * bytes));
  if (!chosen_.empty()) rare_path<"repair: a segment is moved to an emptier node">();
}

// Repairs go first. But one that cannot end must not leave a new node empty for ever.
bool Rebalancer::is_repair_under_way(Time now) {
  uint64_t single = replicas_.single_copy_bytes();
  for (const auto& [node, load] : peers_.loads()) single += load.single_copy_bytes;
  if (std::exchange(single_copy_bytes_, single) != single) repair_moved_at_ = now;
  return single > 0 && now < repair_moved_at_ + tuning::kRepairCountsAsStuckAfter;
}

// The nodes above the mean fill those below it, each in proportion to its surplus, so that together
// they do not overshoot. Drains go first.
Rebalancer::Rooms Rebalancer::bytes_due_to_emptier_nodes() const {
  const Load own{store_.used(), grants_.room()};
  auto loads = peers_.loads();
  loads[membership_.self()] = own;
  Load pool;
  for (const auto& [node, load] : loads) {
    if (size_of(load) == 0) return {};
    pool.used_bytes += load.used_bytes;
    pool.room_bytes += load.room_bytes;
  }
  const auto surplus = [&](const Load& it) {
    return (fullness(it) - fullness(pool)) * size_of(it);
  };
  if (surplus(own) <= 0) return {};
  double all_surplus = 0;
  for (const auto& [node, load] : loads) all_surplus += std::max(0.0, surplus(load));

  Rooms rooms;
  for (const auto& [node, load] : loads) {
    if (surplus(load) >= 0 || fullness(own) - fullness(load) < tuning::kMaxFullnessGap) continue;
    rooms[node] = static_cast<uint64_t>(-surplus(load) * surplus(own) / all_surplus);
  }
  return rooms;
}

// Picks segments that fit on a node which does not hold them, going round the store over time.
void Rebalancer::choose(uint64_t bytes, Rooms rooms, uint64_t stride) {
  for (size_t seen = 0; seen < tuning::kMaxRebalanceCandidates && bytes > 0; ++seen) {
    last_considered_ = store_.first_after(last_considered_);
    if (!last_considered_ || seen % stride != 0) continue;
    const SegmentKey key = *last_considered_;
    const uint64_t space = space_of(key);
    if (space == 0 || chosen_.contains(key) || !is_ours_to_move(key)) continue;
    for (auto& [node, room] : rooms) {
      if (node == replicas_.of(key).node || room < space) continue;
      chosen_.emplace(key, node);
      room -= space;
      bytes -= std::min(bytes, space);
      break;
    }
  }
}

// If both holders gave a segment away at once, it would need room on two nodes. And no move
// can end while the partner is out of reach.
bool Rebalancer::is_ours_to_move(SegmentKey key) const {
  const InventoryVersion partner = replicas_.of(key);
  return partner.run != 0 && peers_.version_of(partner.node) &&
         (key.name.count % 2 == 0) == (membership_.self() < partner.node);
}

}  // namespace tierswap
