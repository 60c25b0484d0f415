// Runs one machine's share of the fleet benchmark: it emulates some hosts, and meters some nodes.
#pragma once

#include <sys/types.h>

#include <set>

#include "admin/setup/cluster_folder.h"
#include "bench/console.h"
#include "bench/run_folder.h"
#include "fleet/fleet_report.h"

namespace tierswap {

struct FleetShare {
  std::string machine;
  ClusterFolder cluster;
  std::vector<uint32_t> hosts;  // With the senders.
  std::vector<pid_t> pool_nodes;
  std::set<std::string> pool_node_names;
  std::vector<pid_t> etcd_members;
  // Called once the hosts are filled. It returns when the warm-up begins.
  std::function<Result<>()> await_start;
  // Called every few milliseconds. An error ends the run.
  std::function<Result<>()> tick = [] { return Result<>(); };
};

// For the data and the logs.
Result<std::unique_ptr<RunFolder>> make_fleet_folder(const FleetOptions& options, Console& console);

// The generators have ended when this returns.
Result<FleetReport> run_fleet_share(const FleetOptions& options, const FleetShare& share,
                                    const RunFolder& folder, Console& console);

}  // namespace tierswap
