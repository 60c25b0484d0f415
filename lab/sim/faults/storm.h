// A stretch of faults, drawn at random from the kinds that this seed has.
#pragma once

#include "sim/cluster.h"

namespace tierswap::sim {

class Storm {
 public:
  explicit Storm(Cluster& cluster);

  // Returns when every fault has ended.
  void rage() { rage(faults_); }
  // Likewise, but etcd goes back in time, and so no disk is lost or copied.
  void rage_and_restore_etcd();
  // A host and two pool nodes lose their disks, but the pool has time to repair the first of its
  // two.
  void lose_disks_in_turn();
  // A host and a pool node reboot on old disks, which only other pool nodes can expose.
  void roll_back_into_etcd_outage();

  // One of the faults that take a host's disk at a chosen moment.
  void strike_host_at_rest();

 private:
  using Fault = Task<> (*)(Cluster&);

  void run_alone(Fault fault);
  void rage(const std::vector<Fault>& faults);

  Cluster& cluster_;
  std::vector<Fault> faults_;  // Some more than once.
};

}  // namespace tierswap::sim
