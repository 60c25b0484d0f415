// Gives two simulated pool nodes as many segments as a full one has, and measures what that costs
// on this machine: the processor time and the longest callback of each kind of work. Each segment
// is one byte, so only the work that follows the number of segments shows.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/units.h"

namespace tierswap::sim {

struct FullNodePhase {
  std::string title;
  Duration cpu{};  // Of both nodes, their hosts and the simulator.
  Duration longest_callback{};
  uint64_t peak_bytes = 0;  // Of this process, so far.
};

void measure_full_node(uint32_t hosts, uint64_t segments,
                       const std::function<void(const FullNodePhase&)>& report);

}  // namespace tierswap::sim
