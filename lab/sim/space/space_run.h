// Runs a drawn scenario in the simulator, without faults, and measures what storage costs its
// guests and its disks.
#pragma once

#include "sim/space/drawn_scenario.h"

namespace tierswap::sim {

struct SpaceFigures {
  std::string describe() const;
  // Whether they are as promised for a scenario that is no fuller than kPromisedFullness.
  bool are_as_promised() const { return refused == 0 && longest_wait < kPromisedLongestWait; }

  // Over the whole run.
  uint64_t refused = 0;
  Duration longest_wait{};
  // After the warm-up. The wear is in bytes of NVM for each dirty byte as it is stored: compressed,
  // or else the compression would hide it.
  double stall = 0;
  double pool_share_of_swap_ins = 0;
  double wear = 0;
  double swap_outs = 0;  // These four are parts of the wear. The rest is journals and padding.
  double cleaning = 0;
  double demotion = 0;
  double compaction = 0;
};

SpaceFigures run_in_simulator(const DrawnScenario& scenario);

}  // namespace tierswap::sim
