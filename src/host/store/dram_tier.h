// The DRAM tier: a cache of compressed pages, each of which is also stored in another tier. The
// shard owns it, and only the shard's loop may use it, except for copy_of().
//
// It is keyed by version, so it cannot return other contents than were asked for. The index tells
// it when a version is gone. Its capacity is its share of the MemoryBudget, and shrinks while
// guests would gain more from the same memory uncompressed.
//
// A recovery takes versions from the pool, where a node that lies can name another VM's. So every
// call passes over a page that is not its VM's.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <random>

#include "host/store/cache_slots.h"
#include "host/swap/memory_budget.h"

namespace tierswap {

class DramTier final : MemoryBudget::User {
 public:
  DramTier(Loop& loop, MemoryBudget& budget, uint64_t max_bytes);

  // Valid until the tier next changes.
  std::optional<ByteView> find(const VmState& vm, Version version) const;
  std::optional<PackedPage> copy_of(const VmState& vm, Version version) const;  // Any thread.
  // Takes the page's present contents, unless that would push out a warmer page.
  void offer(VmState& vm, PageNo page, const PackedPage& contents);
  bool has_room_for(const PackedPage& contents) const {
    return used_bytes_ + cost(contents.bytes.size()) <= capacity_bytes_;
  }
  void erase(const VmState& vm, Version version);
  // Call it when a page's heat has changed, unless the page is then offered.
  void update_heat(const VmState& vm, PageNo page);
  // For each swap-in that a guest waited for. `home` is where the page is stored.
  void note_swap_in(Tier from, Tier home, Duration took);

  uint64_t capacity_bytes() const { return capacity_bytes_; }
  uint64_t used_bytes() const { return used_bytes_; }

 private:
  bool is_guest() const override { return false; }
  void describe(MemoryShare& share) const override;
  void measure(MemoryShare& share, Duration elapsed) override;
  int64_t held() const override { return static_cast<int64_t>(divide_up(used_bytes_, kPageSize)); }
  int64_t limit() const override { return static_cast<int64_t>(capacity_bytes_ / kPageSize); }
  void move_limit_to(int64_t pages) override;

  // A hash table is rebuilt in one go when it grows, so there are many small ones.
  using Positions = boost::unordered_flat_map<Version, CachedPage*>;
  size_t table_of(Version version) const {
    return std::to_underlying(version) & (positions_.size() - 1);
  }
  CachedPage* find_page(Version version) const;
  CachedPage* find_page(const VmState& vm, Version version) const;
  void erase(Version version);
  static uint64_t cost(uint64_t packed_bytes);
  std::pair<Version, float> coldest_of_a_sample(Time now);

  Loop& loop_;
  const int64_t max_pages_;
  const int64_t min_pages_;
  uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  CacheSlots slots_;
  // The loop holds it to change the next member. Other threads hold it to read that, and the page
  // that it leads to. The loop overwrites a slot only while no position leads there.
  mutable std::mutex mutex_;
  std::vector<Positions> positions_;
  std::minstd_rand random_;
  std::array<Duration, 3> typical_latency_{};  // By tier.
  Duration saved_{};                           // By hits since the last measurement.
  MemoryBudget::Membership membership_;
};

}  // namespace tierswap
