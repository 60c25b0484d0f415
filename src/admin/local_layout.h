// Where the nodes of a local cluster keep their files, and how each is started.
#pragma once

#include "admin/folder.h"
#include "admin/local_cluster.h"
#include "admin/ports.h"

namespace tierswap {

Result<Blueprint> local_blueprint(const std::filesystem::path& directory, const ClusterPlan& plan,
                                  Ports& ports);

void place_locally(StorageConfig& config, const Role& role, const std::string& ip, Ports& ports);

// As their configs have them now: hosts, then pool nodes, then etcd members.
Result<std::vector<LocalNode>> read_local_nodes(const std::filesystem::path& directory);

// Where the VMs' sockets go when paths under the cluster's own folder would be too long for them.
std::filesystem::path short_socket_folder(const std::string& cluster);

}  // namespace tierswap
