// The options that say where a new cluster runs, and the step that writes its keys and configs.
// `init` and the laboratory's `bench init` share them, and differ only in how they size the nodes.
#pragma once

#include <span>

#include "admin/setup/machine_layout.h"
#include "cli/command.h"

namespace tierswap {

struct Machines {
  std::vector<std::string> etcd;
  std::vector<std::string> pool_nodes;
  std::vector<std::string> hosts;
};

struct InitOptions {
  std::string directory;
  Machines machines;
  std::vector<std::string> external_etcd;  // Its endpoints, in place of `machines.etcd`.
  TlsFiles etcd_tls;
  MachineFolders folders;
  bool needs_machine_for_each_pool_node = false;  // A benchmark's pages are of no value.
};

// --data and --runtime.
void add_folder_options(CLI::App& command, MachineFolders& folders);

void add_init_options(CLI::App& command, InitOptions& options);

// Fails if one of the pool's nodes is on that machine already. A retired one's address is empty.
Result<> check_own_machine(const std::string& machine, std::span<const std::string> pool);

// Creates the cluster's folder, and tells the operator what to do next.
Result<> init_cluster(const InitOptions& options, const ClusterPlan& plan);

}  // namespace tierswap
