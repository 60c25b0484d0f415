// The fleet benchmark across machines. The operator starts the pool nodes and etcd. Then each
// machine runs a *part*, which emulates the hosts and meters the nodes that the cluster's folder
// places there. The hosts' NVM ends with their part, so a cluster serves for one run.
#pragma once

#include "cli/cluster/init_options.h"
#include "fleet/fleet_report.h"

namespace tierswap {

// Spreads the hosts and the senders evenly over the machines of `init.machines.hosts`.
Result<> init_fleet(InitOptions init, FleetOptions options);

struct FleetPart {
  std::string machine;  // As `init` was given it, without a port.
  std::filesystem::path cluster;
  uint64_t start_at = 0;      // Of the warm-up, in Unix time.
  std::filesystem::path cue;  // May be empty; see bench/start_time.h.
  std::filesystem::path record;
};

// The numbers of hosts and pool nodes come from the cluster's folder.
Result<FleetReport> run_fleet_part(FleetOptions options, const FleetPart& part);

}  // namespace tierswap
