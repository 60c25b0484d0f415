// A stretch of faults, drawn at random from the kinds that this seed has.
#pragma once

#include "sim/cluster.h"

namespace tierswap::sim {

class Storm {
 public:
  explicit Storm(Cluster& cluster);

  // Returns when every fault has ended.
  void rage();

 private:
  using Fault = Task<> (*)(Cluster&);

  Cluster& cluster_;
  std::vector<Fault> faults_;  // Some more than once.
};

}  // namespace tierswap::sim
