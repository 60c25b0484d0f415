// One seed's run. Guests fill the tiers. Then, once or more, a schedule of faults runs under load,
// after which the cluster must recover, return every page and accept writes again. A broken promise
// ends the process.
//
// The phases are public so that a test can put faults of its own between them.
#pragma once

#include "sim/cluster.h"

namespace tierswap::sim {

class Simulation {
 public:
  explicit Simulation(uint64_t seed);
  Simulation(uint64_t seed, const Plan& plan);

  void run(bool always_mixes = false);

  // Every guest goes through its pages, and then rests.
  void fill();
  // Marks the pages that are idle in the pool, which must then survive the loss of the host's disk.
  void note_pages_settled_in_pool();
  void heal();
  void read_everything();

  World world;
  Cluster cluster;

 private:
  void add_vms();
  void order(Activity activity);
  void await(const char* goal, const std::function<std::string()>& obstacle);
  void remove_vms_if_stuck();
  void discard_unprovable_pages();
  void bring_back_earlier_copies();
  void expect_fresh_counters();
  void read_without_one_pool_node();
  void read_from_rebooted_nodes_without_etcd();
  void work_without_one_pool_node();
  void remove_vms();
  Task<> operator_loop();
  Task<> audit_loop();

  Scope scope_;
};

}  // namespace tierswap::sim
