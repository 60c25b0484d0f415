// Injects faults at random times. Each seed draws a subset of the kinds of fault, with weights, so
// that a run can reach states that the other kinds would keep interrupting (swarm testing).
#pragma once

#include "sim/cluster.h"

namespace tierswap::sim {

class FaultSchedule {
 public:
  explicit FaultSchedule(Cluster& cluster);

  // Starts faults for the plan's `fault_round_time`, and returns when all of them have ended.
  void run() { run(faults_); }
  // The same, but etcd is also restored from backups, and no disk is lost or copied.
  void run_with_etcd_restore();
  // The same, but disks are lost, and nodes replaced, beside the restores.
  void run_with_etcd_restore_and_lost_disks();
  void repeat_pool_removals();
  // A host and two pool nodes lose their disks, but the pool has time to repair the first of its
  // two.
  void lose_disks_in_turn();
  // A host and a pool node reboot on old disks, which only other pool nodes can expose.
  void roll_back_into_etcd_outage();
  // A sector goes bad in a segment whose other copy is lost.
  void damage_last_copy();

  // One of the faults that take a host's disk at a chosen moment.
  void fail_idle_host_disk();
  // These strike during a host's reload or start.
  void reload_onto_a_damaged_journal();
  void interrupt_a_catch_up();
  void announce_a_restore_late();
  // A second daemon of a host reaches a minority of the pool, if that has five nodes or more.
  void duplicate_idle_host();

 private:
  using Fault = Task<> (*)(Cluster&);

  void run_alone(Fault fault);
  void run(const std::vector<Fault>& faults);

  Cluster& cluster_;
  std::vector<Fault> faults_;  // Some more than once.
};

}  // namespace tierswap::sim
