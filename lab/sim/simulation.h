// One seed's run. Guests fill the tiers; then, once or more, a storm of faults rages under load,
// and the cluster must heal, give back every page and take writes again. A broken promise ends the
// process.
//
// The phases are public so that a test can put faults of its own between them.
#pragma once

#include "sim/cluster.h"

namespace tierswap::sim {

class Simulation {
 public:
  explicit Simulation(uint64_t seed);
  Simulation(uint64_t seed, const Plan& plan);

  void run();

  // Every guest goes through its pages, and then rests.
  void fill();
  // Notes which pages rest in the pool.
  void anchor();
  void heal();
  void read_everything();

  World world;
  Cluster cluster;

 private:
  void add_vms();
  void order(Duty duty);
  void await(const char* goal, const std::function<std::string()>& obstacle);
  void remove_vms_if_stuck();
  void discard_unprovable_pages();
  void expect_fresh_counters();
  void read_without_one_pool_node();
  void work_without_one_pool_node();
  void remove_vms();
  Task<> keep_auditing();

  Scope scope_;
};

}  // namespace tierswap::sim
