// The heat policy's ranking. For one VM it learns how often stored pages are swapped in, by
// what last happened to them and how long ago. Warmth is that rate for each byte, so it is the
// stall that a byte of a near tier would save, whoever owns the page: a scan's pages, which
// prefetching serves from anywhere, and an idle VM's are cold however recently they were written.
#pragma once

#include "host/placement/age_histogram.h"
#include "host/placement/policy.h"

namespace tierswap {

class RateRanking final : public Ranking {
 public:
  void on_swap_out(Heat& heat, Time now) override;
  void on_swap_in(Heat& heat, Need need, Time now) override;
  void on_free(Heat& heat, Time now) override;

  float warmth(Heat heat, uint32_t bytes, Time now) override;
  bool keeps_copy(Heat heat, Need need, Tier from) const override;
  bool caches_read(Heat heat) const override;
  bool promotes(Heat heat, Time now) const override;

 private:
  enum class Kind : uint8_t {
    unknown,
    written,  // Swapped out, with no earlier swap-in. The next three follow a swap-in.
    written_after_prefetch,
    written_after_miss,
    written_after_streak,
    prefetched,
    read,
    read_in_streak,
  };
  static constexpr int kKinds = 8;

  struct History {
    uint32_t tick : AgeHistogram::kTickBits = 0;  // Of the last event.
    uint32_t kind : 4 = 0;
    uint32_t streak : 4 = 0;  // Swap-ins in a row that each came soon after the last.
  };

  struct Cell {
    float page_seconds = 0;
    float cost = 0;   // Of the swap-ins in that time.
    float exits = 0;  // Pages that an event of any kind took out of the cell.
    float rate = 0;

    void pass(float elapsed, int64_t pages, float memory);  // Both in seconds.
    float estimate(float expected_rate) const;
  };
  struct Row {
    AgeHistogram ages;
    std::array<Cell, AgeHistogram::kClasses> cells;

    float pooled_rate(float expected) const;
    void look_ahead();
  };

  void advance(Time now);
  uint32_t ticks_since(History history) const;
  float demotion_risk(float age) const;
  void record_event(Heat& heat, Kind kind, uint32_t streak);

  uint32_t tick_ = 0;
  Cell whole_vm_;
  Cell turnover_;  // Stored pages that are read or freed, over a long time.
  std::array<Row, kKinds> rows_{};
};

}  // namespace tierswap
