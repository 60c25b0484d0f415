#include "cli/cluster/init_options.h"

#include <fmt/core.h>

#include "etcd/cli/member_setup.h"

namespace tierswap {

void add_init_options(CLI::App& command, InitOptions& options) {
  command.add_option("--dir", options.directory, "Where to write them")
      ->type_name("DIR")
      ->required();
  const auto add_machines = [&](const char* name, std::vector<std::string>& list,
                                const char* help) {
    return command.add_option(name, list, help)->delimiter(',')->type_name("MACHINE[:PORT],...");
  };
  add_machines("--etcd", options.machines.etcd, "Where etcd's members are to run")->required();
  add_machines("--pool-nodes", options.machines.pool_nodes, "The pool's machines");
  add_machines("--hosts", options.machines.hosts, "The machines that run VMs");
  command.add_option("--data", options.folders.data, "Where each machine keeps its nodes' disks")
      ->type_name("DIR")
      ->capture_default_str();
  command
      .add_option("--runtime", options.folders.runtime, "And their sockets, which a reboot clears")
      ->type_name("DIR")
      ->capture_default_str();
}

Result<> init_cluster(const InitOptions& options, const ClusterPlan& plan) {
  const ClusterFolder folder(options.directory);
  if (folder.holds_cluster()) {
    return fail(Code::conflict,
                options.directory + " already holds a cluster's keys; name a new folder");
  }
  if (options.machines.pool_nodes.size() == 1) {
    return fail(Code::invalid, "the pool keeps two copies of everything; name two nodes or more");
  }
  ClusterDraft draft = ClusterDraft::create(folder, new_cluster_name("tierswap"));
  add_etcd_members(draft, plan_etcd_members(options.machines.etcd, options.folders));
  const auto add_on = [&](const std::string& machine, const Role& role, auto config) {
    place_on_machine(config, role, machine, options.folders);
    draft.add(std::move(config));
  };
  for (const std::string& machine : options.machines.pool_nodes)
    add_on(machine, kPoolRole, pool_node_config(plan));
  for (const std::string& machine : options.machines.hosts)
    add_on(machine, kHostRole, host_config(plan));
  if (Result<> written = draft.write(); !written) return written;
  fmt::print(
      stderr,
      "Copy the files of each folder in {0}/config to /etc/tierswap on its machine, and start\n"
      "tierswap-etcd-member, tierswap-pool-node or tierswap-host there. Then:\n"
      "  tierswap status --cluster {0}\n"
      "Keep {0} private and backed up: it can admit nodes and decrypt pages.\n",
      options.directory);
  return {};
}

}  // namespace tierswap
