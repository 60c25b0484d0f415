// Learns, for one guest, what keeping a page resident is worth, from how often pages of the
// same kind and age were used again. Time is counted in laps of the resident set's sweep.
#pragma once

#include <array>
#include <cstdint>

namespace tierswap {

class ReuseModel {
 public:
  // What a page's history was at its last use. It stays the same while the page idles.
  struct Kind {
    int frequency = 0;      // The class of its use count, below kFrequencyClasses.
    bool streamed = false;  // Prefetching served that use, so it cost no fault.
  };
  static constexpr int kFrequencyClasses = 12;
  static constexpr int kRanks = 63;

  ReuseModel() { learn(); }

  // A page that had idled for `age` laps was watched for one more. `cost` is what that lap would
  // have cost with the page absent: zero if it was not used, one for a whole fault.
  void observe(Kind kind, uint8_t age, float cost);

  // Ends a lap: recomputes the ranks, and decays the counts.
  void learn();

  // Pages of lower rank are expected to save less in the next lap.
  int rank(Kind kind, uint8_t age) const;

 private:
  static constexpr int kAges = 16;

  struct Cell {
    float laps = 0;
    float cost = 0;
    uint8_t rank = 0;
  };
  using Row = std::array<Cell, kAges>;

  static void learn(Row& row, float expected_cost);

  std::array<std::array<Row, 2>, kFrequencyClasses> rows_;
};

}  // namespace tierswap
