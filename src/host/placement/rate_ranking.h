// The heat policy's ranking of one VM's stored pages. Warmth is a page's expected swap-ins a second
// for each of its bytes, so it is the stall that a byte of a near tier would save, whoever owns the
// page. It is the product of two estimates: the VM's rate for each page, which follows a change
// within seconds, and the relative risk of pages of its age. So a scan's pages, which prefetching
// serves from anywhere, and an idle VM's are cold however recently they were written.
#pragma once

#include <array>

#include "host/placement/age_risks.h"
#include "host/placement/policy.h"

namespace tierswap {

// What the swap-ins of a changing number of stored pages have cost in the last few seconds.
struct SwapInRate {
  void advance(Time now);
  float per_page() const { return (cost + 1) / (page_seconds + 1); }  // A second.

  int64_t pages = 0;
  float cost = 0;  // In faults.
  float page_seconds = 0;
  Time updated;
};

class RateRanking final : public Ranking {
 public:
  static constexpr Duration kTick = 20ms;

  // `shard` sums the rankings that are compared with each other, and must outlive them.
  explicit RateRanking(SwapInRate& shard) : shard_(shard) {}
  ~RateRanking() override { shard_.pages -= vm_.pages; }

  void on_swap_out(Heat& heat, Change change, Time now) override;
  void on_swap_in(Heat& heat, Need need, Time now) override;
  void on_free(Heat& heat, Time now) override;

  float warmth(Heat heat, uint32_t bytes, Time now) override;
  bool keeps_copy(Heat heat, Need need, Tier from) const override;
  bool caches_read(Heat heat) const override;
  bool promotes(Heat heat, Time now) const override;

 private:
  enum class Event : uint8_t { none, written, prefetched, read };

  struct History {
    uint32_t tick : kTickBits = 0;
    uint32_t last_event : 2 = 0;
    uint32_t streak : 3 = 0;  // Swap-ins in a row that each came soon after the last.

    Event event() const { return static_cast<Event>(last_event); }
    bool was_read() const { return event() == Event::prefetched || event() == Event::read; }
  };

  void advance(Time now);
  float rate_of(History history) const;
  void count_outcome(Change change);
  void charge(History history, float cost);
  void record(Heat& heat, Event event, uint32_t streak);

  SwapInRate& shard_;
  SwapInRate vm_;
  Time last_event_;
  uint32_t tick_ = 0;
  float cost_in_tick_ = 0;
  float rate_ = 0;
  float activity_ = 1;             // It falls towards 0 while the VM is idle.
  float changed_share_ = 0;        // Of the pages that came in lately, those then changed or freed.
  std::array<AgeRisks, 4> risks_;  // By the last event.
};

}  // namespace tierswap
