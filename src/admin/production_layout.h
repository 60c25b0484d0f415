// Configs for nodes on machines of their own, with the paths that the Debian package sets up.
#pragma once

#include "admin/folder.h"

namespace tierswap {

// Each is a name or an IP address, with or without a port. A node takes its port and the next one
// or two; the usual ones let one node of each kind share a machine.
struct Machines {
  std::vector<std::string> etcd;
  std::vector<std::string> pool_nodes;
  std::vector<std::string> hosts;
};

// Where each machine keeps its nodes' folders.
struct Places {
  std::filesystem::path data = "/var/lib/tierswap";
  std::filesystem::path runtime = "/run/tierswap";
};

Blueprint production_blueprint(const Machines& machines, const ClusterPlan& plan,
                               const Places& places);

void place_on_machine(StorageConfig& config, const Role& role, const std::string& machine,
                      const Places& places = {});

}  // namespace tierswap
