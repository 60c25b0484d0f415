// Chooses victims by the aging algorithm. A scan goes round the guest's memory in address order, at
// a pace set by the pages that come in. Each page has a score, which is a decaying count of the
// rounds in which it was touched. An absent page keeps its score, so one that returns is known.
//
// A second hand, also in address order, takes the pages whose scores are among the lowest. So
// neighbouring cold pages leave together, which makes them cheaper to evict and to prefetch.
#pragma once

#include <array>

#include "base/zeroed_array.h"
#include "host/placement/policy.h"

namespace tierswap {

class AgingSet final : public ResidentSet {
 public:
  struct Options {
    // Resident pages that are scanned for each that comes in. Each of them may cost a minor fault.
    float scans_per_arrival = 0;
    float decay = 0;            // What a round leaves of a score.
    float prefetch_weight = 1;  // What a use counts for if prefetching served it.
  };

  AgingSet(uint32_t pages, Options options);

  void insert(PageNo page, Need need) override;
  void erase(PageNo page) override;
  std::optional<PageNo> evict() override;

  bool wants_scan() const override { return scan_credit_ > 0 && resident_ > 0; }
  PageRange next_scan() override;
  void on_scanned(PageRange pages, const std::vector<bool>& touched) override;

 private:
  static constexpr int kMaxScore = 254;
  static constexpr int kNewRank = 255;

  // A page that came in after its last scan is `missed` or `prefetched`.
  enum class State : uint8_t { absent, scanned, missed, prefetched };
  struct Page {
    uint8_t score;
    State state;

    int rank() const { return state == State::scanned ? score : kNewRank; }
  };

  void remove(PageNo page);
  int highest_rank_to_evict() const;
  uint32_t next_occupied(uint32_t block) const;

  const Options options_;
  const uint32_t page_count_;
  const uint32_t block_pages_;
  ZeroedArray<Page> pages_;
  std::vector<uint16_t> resident_in_block_;
  std::array<uint32_t, kNewRank + 1> resident_by_rank_{};
  uint32_t resident_ = 0;

  float scan_credit_ = 0;  // In resident pages.
  uint32_t scan_block_ = 0;
  PageNo eviction_hand_ = 0;
};

}  // namespace tierswap
