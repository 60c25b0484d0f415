// Measures what more memory would save one guest, and what less has cost it, from refault
// distances. A miss's distance is the number of absent pages that left after the missed one. With
// that many more frames, the page would still have been resident.
//
// Evictions are grouped into epochs of equal size. So each page needs only two bytes, and a miss
// takes constant time.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/zeroed_array.h"
#include "host/placement/policy.h"

namespace tierswap {

class RefaultMeter {
 public:
  // Stall is in seconds a second.
  struct Reading {
    double stall = 0;
    // The stall that one more frame would save. It is the best average over any number of further
    // frames, so a loop that almost fits shows before it does.
    double gain = 0;
    // The stall that the guest's full entitlement would have saved, on misses and minor faults.
    double harm = 0;
    // The pages that a lender should get back ahead of its faults, since it has just woken up.
    uint32_t recalled_pages = 0;
    // The stall on pages that are new to it, since the last reading.
    double growth_stall = 0;
    // The absent pages that it is still using.
    uint32_t missing_pages = 0;
    double arrivals_per_second = 0;
    double refaults_per_second = 0;  // The arrivals of evicted pages that it waited for.
    // The pace at which a loan is worth filling ahead of its faults.
    double prepaging_per_second = 0;
  };

  explicit RefaultMeter(uint32_t pages);

  void on_eviction(PageNo page);
  // `wait` is the stall that the page has caused.
  void on_arrival(PageNo page, Need need, Duration wait);
  void on_free(PageNo page);
  void on_scan(uint32_t mapped_pages);

  // Whether a guest that has had to evict pages is now taking in many without that.
  bool is_growing() const;

  // `deficit` is the number of frames by which the guest is below its entitlement. To have them
  // back is not to have its pages back, so an earlier deficit counts for a few seconds more.
  Reading read(Duration elapsed, uint32_t deficit);

  // Up to `count` of the absent pages that left last. Their arrival will not count as demand.
  std::vector<PageNo> choose_for_prepaging(uint32_t count);
  bool was_prepaged(PageNo page) const;  // For a page that has just arrived.

 private:
  static constexpr uint32_t kEpochs = 1024;
  // Each class reaches twice as far as the one before it.
  static constexpr int kDistanceClasses = 5;

  struct Epoch {
    uint32_t absent = 0;
    // Of the misses since the last reading. A miss's cost is its wait in seconds, up to a bound.
    uint32_t misses = 0;
    float wait = 0;
    float cost = 0;
  };

  // What has been seen of the absent pages at one class of distances.
  struct Evidence {
    double cost = 0;
    double page_seconds = 0;
    uint32_t pages = 0;  // At the last reading.

    double cost_per_page_second() const { return cost / (page_seconds + 1); }
  };
  using EvidenceByClass = std::array<Evidence, kDistanceClasses>;

  uint32_t first_class_pages() const;
  uint16_t age_of(PageNo page) const { return epoch_ - left_in_[page]; }
  Epoch* take(PageNo page);
  double lending_share_of_scans(uint32_t avoidable_arrivals, Duration elapsed);
  void add_evidence(const EvidenceByClass& latest, Duration elapsed);
  double best_average_gain() const;
  uint32_t missing_pages() const;
  double prepaged_pages_per_refault() const;

  const uint32_t pages_;
  const uint32_t epoch_pages_;
  // For an evicted page, the number of its epoch. The numbers wrap round, and skip two marks.
  ZeroedArray<uint16_t> left_in_;
  std::array<Epoch, kEpochs> epochs_{};
  uint16_t epoch_;
  uint32_t evicted_in_epoch_ = 0;
  PageNo prepaging_hand_ = 0;
  std::optional<uint64_t> arrivals_since_eviction_;
  uint32_t unscanned_arrivals_ = 0;
  // Averages, in pages a second.
  double arrival_rate_ = 0;
  double unavoidable_arrival_rate_ = 0;
  double eviction_rate_ = 0;
  double sustained_refault_rate_ = 0;
  double recent_deficit_ = 0;  // In frames.

  // Since the last reading.
  uint32_t arrivals_ = 0;
  uint32_t refaults_ = 0;
  uint32_t evictions_ = 0;
  uint32_t minor_faults_ = 0;
  Duration waited_{};
  Duration waited_for_first_touches_{};

  EvidenceByClass evidence_{};
  Reading reading_;
};

}  // namespace tierswap
