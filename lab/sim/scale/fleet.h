// The nodes of a simulated storm, with the latencies and bandwidths of real hardware.
#pragma once

#include "sim/pool_server.h"
#include "sim/scale/crowded_host.h"
#include "sim/scale/shape.h"

namespace tierswap::sim {

class Fleet {
 public:
  // Starts every node. There are no VMs yet.
  explicit Fleet(const Shape& shape);

  void add_pool_node();
  // Bandwidth is unlimited at first, which makes what is not being timed quick.
  void limit_bandwidth(bool limited);

  // Runs until the condition holds, and checks meanwhile that no node grants more than it has.
  void await(const char* goal, const std::function<bool()>& reached);
  void await_tasks(const char* goal, const Scope& tasks);

  // Of the nodes that run and have not left the pool.
  std::vector<pb::PoolNodeStatus> pool_statuses() const;

  World world;
  Computer admin{world, "admin"};
  std::list<PoolServer> pool;
  std::list<CrowdedHost> hosts;

 private:
  void equip(Node& node, const Hardware& hardware) const;

  const uint64_t pool_node_bytes_;
  bool limited_ = false;
};

}  // namespace tierswap::sim
