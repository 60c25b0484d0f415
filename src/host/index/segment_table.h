// A shard's segments in the pool, and which of their slots the next catalog may list as current.
// The index owns it, and only the shard's loop may use it, except where noted.
#pragma once

#include <boost/unordered/unordered_map.hpp>
#include <map>
#include <mutex>
#include <set>

#include "host/index/slot_sum.h"
#include "io/signal.h"

namespace tierswap {

struct Segment {
  Serial name;
  uint32_t bytes = 0;
  uint32_t slots = 0;
  Serial generation;  // Of the last refill that pages were switched to.

  // The rest is not journalled, and is rebuilt after a restart.
  uint32_t live_bytes = 0;
  uint32_t cached_bytes = 0;  // The part of those that is swap-cache copies.
  // A bitmap of the slots that pages point to, or are departing for.
  Bytes current;
  uint64_t current_sum = 0;                 // Of the terms of those slots.
  std::vector<PoolNodeId> holders;          // A hint: repairs move copies unseen.
  std::vector<PoolNodeId> partial_holders;  // Of those, the ones with holes or a missed refill.
  Time demoted_at = Time::min();
  Time seen_at = Time::min();  // When its upload began, or the last read that found a page in it.
  bool was_called_damaged = false;  // By a node that holds it, since this run began.
  Bytes holes;                      // All that those nodes have named, as in pb::Credit::Damaged.
  uint32_t wasted_bytes = 0;        // In gaps that its last refill could not use.
  bool is_being_refilled = false;   // It is not retired meanwhile, even if it is empty.
  bool is_being_emptied = false;    // By the compactor. It is not refilled meanwhile.
  Time refill_after = Time::min();

  // The table's own.
  uint64_t changed_in_round = 0;
  uint64_t* holders_live_bytes = nullptr;  // In live_bytes_by_holders().
};

enum class HeldCopy : uint8_t { none, partial, current };

class SegmentTable {
 public:
  SegmentTable(Loop& loop, const SlotKey& key) : summer_(key), changed_(loop) {}

  const SlotSummer& summer() const { return summer_; }

  // Keeps a handle from being given out twice until its segment is added.
  SegmentHandle reserve_handle();
  void add(SegmentHandle handle, Segment segment);
  void erase(SegmentHandle handle);
  void clear();

  Segment& at(SegmentHandle handle) { return segments_.at(handle); }
  const Segment& at(SegmentHandle handle) const { return segments_.at(handle); }
  bool contains(SegmentHandle handle) const { return segments_.contains(handle); }
  Segment* find(Serial name);
  const std::map<Serial, SegmentHandle>& by_name() const { return by_name_; }
  uint64_t count() const { return segments_.size(); }
  uint64_t bytes() const { return bytes_; }
  uint64_t live_bytes() const { return live_bytes_; }
  using BytesByHolders = std::map<std::vector<PoolNodeId>, uint64_t>;
  // Without the partial holders, which may lack any of the live records.
  const BytesByHolders& live_bytes_by_holders() const { return by_holders_; }
  uint64_t cached_bytes() const { return cached_bytes_; }
  void add_cached_bytes(SegmentHandle handle, int bytes);

  // Other threads read a listed segment's holders, so only these two may change them.
  void set_holders(Segment& segment, std::vector<PoolNodeId> holders);
  void set_holder(Segment& segment, PoolNodeId node, HeldCopy copy);
  struct Address {
    Serial name;
    std::vector<PoolNodeId> holders;  // None if the segment has been erased.
  };
  Address address_from_any_thread(SegmentHandle handle) const;

  // Gives a segment that had no pages the totals of all that it has.
  struct Use {
    uint32_t live_bytes = 0;
    Bytes current;
    uint64_t current_sum = 0;
  };
  void set_use(SegmentHandle handle, Use use);

  // A segment is kept for as long as it has live bytes.
  void add_live_bytes(PageLocation location);
  void remove_live_bytes(PageLocation location);
  void mark_current(PageEntry entry);
  // Takes the slot out of all later catalogs. That is not urgent: whoever needs one asks for it.
  void mark_dead(PageEntry entry);

  // The names of segments that were added, changed or erased since the last call.
  std::set<Serial> take_changes();
  bool has_changes() const { return !changes_.empty(); }
  bool has_urgent_changes() const { return has_urgent_changes_; }
  void mark_changed(Serial name) { change(by_name_.at(name)); }
  Signal& changed() { return changed_; }

 private:
  Segment& change(SegmentHandle handle);
  void change_lazily(Segment& segment);

  const SlotSummer summer_;
  mutable std::mutex mutex_;  // The loop holds it to add or erase a segment, or change its holders.
  boost::unordered_map<SegmentHandle, Segment> segments_;
  std::map<Serial, SegmentHandle> by_name_;
  uint32_t last_handle_ = 0;
  uint64_t bytes_ = 0;
  uint64_t live_bytes_ = 0;
  uint64_t cached_bytes_ = 0;
  BytesByHolders by_holders_;
  std::set<Serial> changes_;
  bool has_urgent_changes_ = false;
  uint64_t round_ = 1;  // Counts the calls of take_changes().
  Signal changed_;
};

}  // namespace tierswap
