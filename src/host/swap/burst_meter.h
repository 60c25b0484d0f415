// Sizes the part of a machine's reserve that follows its other programs. One that has just taken B
// pages at the rate g, while guests repay at r, has gained B (1 - r/g) on them. That much more is
// kept free, so that it can do as much again. Growth that guests can match adds nothing, and a
// burst is forgotten at the rate r. Both rates are measured. See journal/3050.
//
// It does no I/O. Sizes are in pages.
#pragma once

#include <optional>

#include "host/swap/machine_memory.h"
#include "host/swap/tuning.h"

namespace tierswap {

class BurstMeter {
 public:
  // The guests hold `held`, and have been told to hold at most `allowed` since the last call.
  void note(Time now, const MachineMemory& machine, int64_t held, int64_t allowed);
  // For when memory changes hands without being taken, as when a guest leaves the budget.
  void skip_next_change() { last_.reset(); }

  int64_t pages() const { return static_cast<int64_t>(lead_); }

 private:
  struct Reading {
    Time when;
    int64_t left;      // What other programs have not taken.
    int64_t expected;  // What unpaged guests will take of that.
    int64_t held;
  };

  std::optional<Reading> last_;
  double repaid_per_second_ = tuning::kAssumedRepaymentRate;
  double lead_ = 0;
};

}  // namespace tierswap
