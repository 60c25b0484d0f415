// Learns how the chance of a swap-in depends on a page's age, for one set of stored pages.
//
// Pages are grouped by the time of their last event into cohorts of similar size, whatever span of
// time that takes. A cohort's risk is its share of the VM's recent swap-ins, over its share of the
// VM's pages. So it says which of a VM's pages are read, and not how fast. Ticks may wrap.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace tierswap {

inline constexpr int kTickBits = 27;

inline uint32_t ticks_between(uint32_t from, uint32_t to) {
  return (to - from) % (1U << kTickBits);
}

class Cohorts {
 public:
  // A page enters at the present tick, and is known by that tick afterwards.
  void add();
  void remove(uint32_t tick) { --cohorts_[index_of(tick)].pages; }
  void charge(uint32_t tick, float cost) { cohorts_[index_of(tick)].cost += cost; }

  // Starts a new tick. The VM has `vm_pages`, whose swap-ins cost `vm_cost` since the last one.
  void advance(uint32_t now, float vm_cost, int64_t vm_pages);

  float risk(uint32_t tick) const { return cohorts_[index_of(tick)].risk; }
  bool has_recent_swap_ins() const;

 private:
  struct Cohort {
    uint32_t first_tick = 0;
    int64_t pages = 0;
    float cost = 0;
    float expected_cost = 0;  // If all of the VM's pages were alike.
    float risk = 1;

    // A page as old as the clock's period is taken for young, which can make a count negative.
    float size() const { return pages > 0 ? static_cast<float>(pages) : 0; }
  };

  size_t index_of(uint32_t tick) const;
  void merge_smallest_neighbours();
  void estimate_risks();
  void look_ahead();

  uint32_t now_ = 0;
  std::vector<Cohort> cohorts_;  // The youngest first.
};

}  // namespace tierswap
