// Where the nodes of a local cluster keep their files, and how each is started.
#pragma once

#include "admin/setup/cluster_folder.h"
#include "cli/cluster/local_cluster.h"
#include "cli/cluster/ports.h"

namespace tierswap {

// Writes the keys and configs of a new local cluster.
Result<> create_local_configs(const std::filesystem::path& directory, const ClusterPlan& plan,
                              PortAllocator& ports);

bool is_local_cluster(const std::string& cluster);

void place_locally(StorageConfig& config, const Role& role, const std::string& ip,
                   PortAllocator& ports);

// As their configs have them now: hosts, then pool nodes, then etcd members.
Result<std::vector<LocalNode>> read_local_nodes(const std::filesystem::path& directory);

// Where the VMs' sockets go when paths under the cluster's own folder would be too long for them.
std::filesystem::path short_socket_folder(const std::string& cluster);

}  // namespace tierswap
