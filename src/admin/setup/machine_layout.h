// Chooses the addresses and folders of nodes that run on machines of their own.
//
// A machine is given as a name or an IP address, with or without a port. A node takes that port and
// the next one or two. The default ports let one node of each kind share a machine.
#pragma once

#include "admin/setup/cluster_folder.h"

namespace tierswap {

// Where each machine keeps its nodes' folders. The defaults are those of the Debian package.
struct MachineFolders {
  std::filesystem::path data = "/var/lib/tierswap";
  std::filesystem::path runtime = "/run/tierswap";
};

// Those that the cluster's first node of this role has, or else its first of another role.
MachineFolders folders_of_cluster(const ClusterFolder& cluster, const Role& role);

Result<> check_machine(const std::string& machine);

// Whether both, with or without ports, have the same name or IP address. It looks no name up.
bool is_same_machine(const std::string& one, const std::string& other);

// The machine's address, with its port (or else the role's default) plus `port_offset`.
std::string address_on(const std::string& machine, const Role& role, int port_offset);

void place_folders_and_metrics(NodeConfig& config, const Role& role, const std::string& machine,
                               const MachineFolders& folders);

// The same, and the address to listen on.
void place_on_machine(StorageConfig& config, const Role& role, const std::string& machine,
                      const MachineFolders& folders);

}  // namespace tierswap
