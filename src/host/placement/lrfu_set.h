// Chooses victims by LRFU (Lee and others, 2001), which weighs how recently and how often a page
// was used. Each use counts for less as it ages, and a page's score is the sum over its uses.
//
// Time is counted in pages that come in. All scores decay alike, so a page needs only a key: the
// time at which one use would have given it its score. An absent page keeps its key. The time of
// its last use is kept too, for adapting the half-life.
//
// Misses give the exact time of a use. Other uses are found by a scan, which goes round the guest's
// memory in address order. A second hand, also in address order, takes the pages whose keys are
// among the lowest. So cold neighbours leave together, which makes them cheaper to evict and fetch.
#pragma once

#include <map>

#include "base/zeroed_array.h"
#include "host/placement/half_life.h"
#include "host/placement/policy.h"

namespace tierswap {

class LrfuSet final : public ResidentSet {
 public:
  // A use loses half of its weight in each half-life.
  LrfuSet(uint32_t pages, HalfLife::Bounds half_life);

  void insert(PageNo page, Need need) override;
  void erase(PageNo page) override;
  std::optional<PageNo> evict() override;
  void restore(PageNo page) override;
  uint32_t heat(PageNo page) const override { return pages_[page].key(); }

  bool wants_scan() const override { return scan_credit_ > 0 && resident_ > 0; }
  PageRange next_scan() override;
  BlockUse on_scanned(PageRange pages, const std::vector<bool>& touched) override;
  void on_marked_idle(PageRange pages) override;

 private:
  static constexpr int kTimeBits = 20;
  static constexpr int kLeadBits = 10;

  // A page that has `arrived` since its last scan is mapped whether or not it was used again.
  enum class State : uint8_t { absent, arrived, scanned };
  struct Page {
    uint32_t last_use : kTimeBits;  // In ticks. Zero stands for no use at all.
    int32_t lead : kLeadBits;       // Of its key over its last use.
    State state : 2;

    uint32_t key() const { return last_use + lead; }
    uint32_t rank() const { return state == State::scanned ? key() : UINT32_MAX; }
  };
  struct Block {
    uint32_t resident = 0;
    uint32_t lowest_rank = UINT32_MAX;  // No resident page's is lower.
  };

  bool is_worth_keeping(Page prefetched) const;
  void add(PageNo page, Need need);
  void advance_clock();
  void count_use(Page& page) const;
  void uncount(uint32_t key);
  void remove(PageNo page);
  float scan_cost(uint32_t block) const;
  void top_up_candidates();
  uint32_t next_block(uint32_t first, uint32_t highest_rank) const;
  void update_lowest_rank(uint32_t block);

  const uint32_t page_count_;
  const uint32_t block_pages_;
  const HalfLife::Bounds half_life_bounds_;
  ZeroedArray<Page> pages_;
  std::vector<Block> blocks_;
  std::map<uint32_t, uint32_t> resident_by_key_;
  uint32_t resident_ = 0;

  uint32_t now_;
  HalfLife half_life_;
  uint32_t arrivals_in_tick_ = 0;
  float missed_share_ = 0.5;  // Of the pages that have lately come back.
  float scan_credit_ = 0;     // In resident pages.
  uint32_t scan_block_ = 0;
  PageNo eviction_hand_ = 0;
  // So many resident pages rank at or below this key. Zero if they must be counted again.
  uint32_t candidates_ = 0;
  uint32_t highest_candidate_key_ = 0;
};

}  // namespace tierswap
