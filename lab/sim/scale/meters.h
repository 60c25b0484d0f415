// Readings taken from outside a fleet's nodes.
#pragma once

#include "sim/scale/figures.h"
#include "sim/scale/fleet.h"

namespace tierswap::sim {

// Reports what has happened since it was made.
class TrafficMeter {
 public:
  explicit TrafficMeter(Fleet& fleet);
  void report(Figures& figures);

 private:
  Fleet& fleet_;
  Time start_;
  uint64_t etcd_calls_;
  uint64_t etcd_swaps_;
  Histogram grants_;
};

// The fullest pool node's share of its capacity, over the emptiest one's.
double unevenness(const Fleet& fleet);

// Ends the nodes, since it measures their memory by how much comes free.
void report_footprints(Fleet& fleet, Figures& figures);

}  // namespace tierswap::sim
