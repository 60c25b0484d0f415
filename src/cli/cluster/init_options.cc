#include "cli/cluster/init_options.h"

#include <fmt/core.h>

#include "etcd/cli/member_setup.h"

namespace tierswap {
namespace {

constexpr uint16_t kEtcdDefaultClientPort = 2379;

std::string trimmed(const std::string& text) { return CLI::detail::trim_copy(text); }

void add_external_etcd_options(CLI::App& command, InitOptions& options, CLI::Option* supervised) {
  const char* group = "To use an etcd that you already run";
  CLI::Option* endpoints =
      command.add_option("--external-etcd", options.external_etcd, "Its members' client endpoints")
          ->delimiter(',')
          ->transform(trimmed)
          ->type_name("MACHINE[:PORT],...")
          ->group(group)
          ->excludes(supervised);
  const auto add_file = [&](const char* name, std::filesystem::path& file, const char* help) {
    endpoints->needs(
        command.add_option(name, file, help)->type_name("FILE")->group(group)->needs(endpoints));
  };
  add_file("--etcd-ca", options.etcd_tls.ca, "Its certificate authority");
  add_file("--etcd-certificate", options.etcd_tls.certificate, "A client certificate for it");
  add_file("--etcd-key", options.etcd_tls.key, "That certificate's private key");
}

// Also accepts an endpoint as etcdctl writes it, such as "https://10.0.0.1:2379".
Result<std::string> etcd_address(std::string endpoint) {
  constexpr std::string_view kScheme = "https://";
  if (endpoint.starts_with(kScheme)) endpoint.erase(0, kScheme.size());
  if (endpoint.contains('/')) {
    return fail(Code::invalid,
                fmt::format("cannot use {}: etcd must be reached over TLS, as MACHINE:PORT or "
                            "https://MACHINE:PORT",
                            endpoint));
  }
  if (const Result<> valid = check_machine(endpoint); !valid) return fail(valid);
  return address_on(endpoint, Role{.default_port = kEtcdDefaultClientPort}, 0);
}

Result<> check_machines(const std::vector<std::string>& machines, const Role& role) {
  std::set<std::string> addresses;
  for (const std::string& machine : machines) {
    if (Result<> valid = check_machine(machine); !valid) return valid;
    if (addresses.insert(address_on(machine, role, 0)).second) continue;
    return fail(Code::invalid, fmt::format("{} is named twice as a machine for tierswap-{}",
                                           machine, role.command));
  }
  return {};
}

Result<> add_etcd(ClusterDraft& draft, const InitOptions& options) {
  if (!options.machines.etcd.empty()) {
    add_etcd_members(draft, plan_etcd_members(options.machines.etcd, options.folders));
    return {};
  }
  if (options.external_etcd.empty())
    return fail(Code::invalid, "--etcd or --external-etcd is required");
  std::vector<std::string> addresses;
  for (const std::string& endpoint : options.external_etcd) {
    const Result<std::string> address = etcd_address(endpoint);
    if (!address) return fail(address);
    addresses.push_back(*address);
  }
  return draft.use_external_etcd(std::move(addresses), options.etcd_tls);
}

}  // namespace

void add_folder_options(CLI::App& command, MachineFolders& folders) {
  command.add_option("--data", folders.data, "Where a machine keeps its nodes' disks")
      ->type_name("DIR")
      ->capture_default_str();
  command
      .add_option("--runtime", folders.runtime,
                  "Where it keeps their sockets and locks, which a reboot clears")
      ->type_name("DIR")
      ->capture_default_str();
}

void add_init_options(CLI::App& command, InitOptions& options) {
  command.add_option("--dir", options.directory, "Where to write them")
      ->type_name("DIR")
      ->required();
  const auto add_machines = [&](const char* name, std::vector<std::string>& list,
                                const char* help) {
    return command.add_option(name, list, help)
        ->delimiter(',')
        ->transform(trimmed)
        ->type_name("MACHINE[:PORT],...");
  };
  CLI::Option* supervised =
      add_machines("--etcd", options.machines.etcd, "Where tierswap is to run etcd's members");
  add_external_etcd_options(command, options, supervised);
  add_machines("--pool-nodes", options.machines.pool_nodes, "The pool's machines");
  add_machines("--hosts", options.machines.hosts, "The machines that run VMs");
  add_folder_options(command, options.folders);
}

Result<> check_own_machine(const std::string& machine, std::span<const std::string> pool) {
  for (const std::string& other : pool) {
    if (other.empty() || !is_same_machine(machine, other)) continue;
    return fail(Code::conflict,
                fmt::format("{} and {} are one machine, which could then hold both copies of a "
                            "page. Give each pool node its own. One node can use several drives "
                            "through md or LVM",
                            other, machine));
  }
  return {};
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
  Result<> valid = check_machines(options.machines.etcd, kEtcdRole);
  if (valid) valid = check_machines(options.machines.pool_nodes, kPoolRole);
  if (valid) valid = check_machines(options.machines.hosts, kHostRole);
  if (options.needs_machine_for_each_pool_node) {
    const std::span pool = options.machines.pool_nodes;
    for (size_t node = 0; valid && node < pool.size(); ++node)
      valid = check_own_machine(pool[node], pool.first(node));
  }
  if (!valid) return valid;
  const std::string cluster = new_cluster_name("tierswap");
  ClusterDraft draft = ClusterDraft::create(folder, cluster);
  if (Result<> added = add_etcd(draft, options); !added) return added;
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
      "{1}tierswap-pool-node or tierswap-host there. Then:\n"
      "  tierswap status --cluster {0}\n"
      "Keep {0} private and backed up: it can admit nodes and decrypt pages.\n",
      options.directory, options.external_etcd.empty() ? "tierswap-etcd-member, " : "");
  if (!options.external_etcd.empty())
    fmt::print(stderr, "In etcd, the cluster uses only the keys under {}\n", etcd_root(cluster));
  return {};
}

}  // namespace tierswap
