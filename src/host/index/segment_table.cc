#include "host/index/segment_table.h"

#include <algorithm>

#include "format/bitmap.h"

namespace tierswap {
namespace {

HeldCopy copy_on(const Segment& segment, PoolNodeId node) {
  if (std::ranges::count(segment.holders, node) == 0) return HeldCopy::none;
  return std::ranges::count(segment.partial_holders, node) > 0 ? HeldCopy::partial
                                                               : HeldCopy::current;
}

}  // namespace

SegmentHandle SegmentTable::reserve_handle() {
  do {
    last_handle_ = (last_handle_ + 1) % PageLocation::kMaxContainers;
  } while (segments_.contains(SegmentHandle{last_handle_}));
  return SegmentHandle{last_handle_};
}

void SegmentTable::add(SegmentHandle handle, Segment segment) {
  if (!by_name_.emplace(segment.name, handle).second) {
    Segment& known = change(handle);
    known.generation = std::max(known.generation, segment.generation);
    return;
  }
  bytes_ += segment.bytes;
  segment.holders_live_bytes = &by_holders_[segment.holders];
  const std::scoped_lock lock(mutex_);
  ensure(segments_.emplace(handle, std::move(segment)).second, "a handle names one segment");
  change(handle);
}

void SegmentTable::erase(SegmentHandle handle) {
  const Segment& segment = change(handle);
  ensure(segment.live_bytes == 0, "no page points into a retired segment");
  bytes_ -= segment.bytes;
  by_name_.erase(segment.name);
  const std::scoped_lock lock(mutex_);
  segments_.erase(handle);
}

void SegmentTable::clear() {
  while (!by_name_.empty()) erase(by_name_.begin()->second);
}

Segment* SegmentTable::find(Serial name) {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? nullptr : &at(found->second);
}

void SegmentTable::set_holders(Segment& segment, std::vector<PoolNodeId> holders) {
  std::vector<PoolNodeId> current = holders;
  for (const PoolNodeId node : segment.partial_holders) std::erase(current, node);
  *segment.holders_live_bytes -= segment.live_bytes;
  segment.holders_live_bytes = &by_holders_[current];
  *segment.holders_live_bytes += segment.live_bytes;
  const std::scoped_lock lock(mutex_);
  segment.holders = std::move(holders);
}

void SegmentTable::set_holder(Segment& segment, PoolNodeId node, HeldCopy copy) {
  const HeldCopy known = copy_on(segment, node);
  if (copy == known) return;
  std::erase(segment.partial_holders, node);
  if (copy == HeldCopy::partial) segment.partial_holders.push_back(node);
  std::vector<PoolNodeId> holders = segment.holders;
  if (known == HeldCopy::none) holders.push_back(node);
  if (copy == HeldCopy::none) std::erase(holders, node);
  set_holders(segment, std::move(holders));
}

SegmentTable::Address SegmentTable::address_from_any_thread(SegmentHandle handle) const {
  const std::scoped_lock lock(mutex_);
  const auto found = segments_.find(handle);
  return found == segments_.end() ? Address() : Address{found->second.name, found->second.holders};
}

void SegmentTable::set_use(SegmentHandle handle, Use use) {
  Segment& segment = change(handle);
  segment.current = std::move(use.current);
  segment.current_sum = use.current_sum;
  segment.live_bytes = use.live_bytes;
  *segment.holders_live_bytes += use.live_bytes;
  live_bytes_ += use.live_bytes;
}

void SegmentTable::add_live_bytes(PageLocation location) {
  Segment& segment = at(location.segment());
  segment.live_bytes += location.length();
  *segment.holders_live_bytes += location.length();
  live_bytes_ += location.length();
}

void SegmentTable::remove_live_bytes(PageLocation location) {
  Segment& segment = at(location.segment());
  if ((segment.live_bytes -= location.length()) == 0) change(location.segment());
  *segment.holders_live_bytes -= location.length();
  live_bytes_ -= location.length();
}

void SegmentTable::add_cached_bytes(SegmentHandle handle, int bytes) {
  at(handle).cached_bytes += bytes;
  cached_bytes_ += bytes;
}

// A demoted page's slot has been listed since before its switch.
void SegmentTable::mark_current(PageEntry entry) {
  const PageLocation location = entry.location;
  if (test_bit(at(location.segment()).current, location.slot())) return;
  Segment& segment = change(location.segment());
  set_bit(segment.current, location.slot());
  segment.current_sum += summer_.term(entry);
}

void SegmentTable::mark_dead(PageEntry entry) {
  const PageLocation location = entry.location;
  Segment& segment = at(location.segment());
  if (!test_bit(segment.current, location.slot())) return;
  segment.current_sum -= summer_.term(entry);
  set_bit(segment.current, location.slot(), false);
  change_lazily(segment);
}

std::set<Serial> SegmentTable::take_changes() {
  ++round_;
  has_urgent_changes_ = false;
  return std::exchange(changes_, {});
}

Segment& SegmentTable::change(SegmentHandle handle) {
  Segment& segment = at(handle);
  change_lazily(segment);
  has_urgent_changes_ = true;
  changed_.notify();
  return segment;
}

void SegmentTable::change_lazily(Segment& segment) {
  if (changes_.empty()) changed_.notify();
  if (std::exchange(segment.changed_in_round, round_) != round_) changes_.insert(segment.name);
}

}  // namespace tierswap
