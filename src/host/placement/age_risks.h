// Learns how the chance of a swap-in depends on a page's age, for one set of a VM's stored pages.
//
// Age is taken as a rank: the youngest sixteenth of the pages, the next sixteenth, and so on. That
// resolves pages equally well whether they left in one burst or over days. To find a page's rank
// without visiting the others, pages are counted in cohorts, by the time of their last event.
//
// A rank's risk is its share of the VM's recent swap-ins, over its share of the VM's pages. So it
// says which of a VM's pages are read, and not how fast. Ticks may wrap.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace tierswap {

inline constexpr int kTickBits = 27;

inline uint32_t ticks_between(uint32_t from, uint32_t to) {
  return (to - from) % (1U << kTickBits);
}

class AgeRisks {
 public:
  // A page enters at the present tick, and is known by that tick afterwards.
  void add();
  void remove(uint32_t tick) { --cohorts_[index_of(tick)].pages; }
  void charge(uint32_t tick, float cost) { ranks_[cohorts_[index_of(tick)].rank].cost += cost; }

  // Starts a new tick. The VM has `vm_pages`, whose swap-ins cost `vm_cost` since the last one.
  void advance(uint32_t now, float vm_cost, int64_t vm_pages);

  float risk(uint32_t tick) const { return cohorts_[index_of(tick)].risk; }
  bool has_recent_swap_ins() const;

 private:
  static constexpr size_t kRanks = 16;

  struct Cohort {
    uint32_t first_tick = 0;
    int64_t pages = 0;
    size_t rank = 0;
    float risk = 1;

    // A page as old as the clock's period is taken for young, which can make a count negative.
    float size() const { return pages > 0 ? static_cast<float>(pages) : 0; }
  };
  struct Evidence {
    float cost = 0;
    float expected_cost = 0;  // If all of the VM's pages were alike.
  };

  size_t index_of(uint32_t tick) const;
  Evidence total() const;
  void merge_smallest_neighbours();
  void estimate_risks();
  void look_ahead();

  uint32_t now_ = 0;
  std::vector<Cohort> cohorts_;  // The youngest first.
  std::array<Evidence, kRanks> ranks_{};
};

}  // namespace tierswap
