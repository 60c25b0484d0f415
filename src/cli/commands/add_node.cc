#include "cli/commands/add_node.h"

#include <fmt/core.h>

#include "cli/cluster/init_options.h"
#include "cli/cluster/local_cluster.h"
#include "cli/cluster/local_layout.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

struct Options {
  std::string cluster;
  std::string machine;
  MachineFolders folders{.data = {}, .runtime = {}};  // Empty: as the cluster has it.
  uint64_t nvm = 0;
  uint64_t dram = 0;
};

// That of the first such node whose config is in this folder. `not_found` if there is none.
template <class Config>
Result<Config> first_config(const ClusterFolder& folder, const Role& role, size_t count) {
  for (uint32_t id = 0; id < count; ++id) {
    const std::filesystem::path file = folder.config_file(role, id);
    if (std::error_code error; !std::filesystem::exists(file, error) && !error) continue;
    const Result<Config> config = read_config<Config>(file);
    return config ? config : fail(Code::invalid, config.error().message);
  }
  return fail(Code::not_found, "there is none");
}

// For the first node of its kind, which uses its drive as those of the other kind do. Nothing
// remembers the sizes that `init` was given, and a trial's would be far too small.
template <class Other>
Result<ClusterPlan> plan_like(const Result<Other>& other, const AdminConfig& admin,
                              bool has_its_sizes, const char* size_options) {
  if (!other && !failed_with(other, Code::not_found)) return fail(other);
  const bool is_trial = is_local_cluster(admin.cluster);
  if (!is_trial && !has_its_sizes) {
    return fail(
        Code::invalid,
        fmt::format("this folder has no node of that kind to go by, so give {}", size_options));
  }
  if (other) {
    return ClusterPlan{.nvm_read_latency = other->nvm_read_us * 1us,
                       .nvm_write_latency = other->nvm_write_us * 1us,
                       .nvm_direct = other->nvm_direct};
  }
  return is_trial
             ? ClusterPlan()
             : ClusterPlan{.nvm_read_latency = {}, .nvm_write_latency = {}, .nvm_direct = true};
}

// A new node is like the first of its kind, but for what the options say.
Result<HostConfig> next_host(const ClusterFolder& folder, const AdminConfig& admin,
                             const Options& options) {
  auto host = first_config<HostConfig>(folder, kHostRole, admin.hosts.size());
  if (failed_with(host, Code::not_found)) {
    const Result<ClusterPlan> plan =
        plan_like(first_config<PoolNodeConfig>(folder, kPoolRole, admin.pool_nodes.size()), admin,
                  options.nvm > 0 && options.dram > 0, "--nvm and --dram");
    if (!plan) return fail(plan);
    host = host_config(*plan);
  }
  if (!host) return host;
  host->id = admin.hosts.size();
  if (options.dram > 0) host->dram = options.dram;
  if (options.machine.empty() && !host->sockets.empty())
    host->sockets.replace_filename(fmt::format("host{}", host->id));
  return host;
}

Result<PoolNodeConfig> next_pool_node(const ClusterFolder& folder, const AdminConfig& admin,
                                      const Options& options) {
  auto node = first_config<PoolNodeConfig>(folder, kPoolRole, admin.pool_nodes.size());
  if (failed_with(node, Code::not_found)) {
    const Result<ClusterPlan> plan =
        plan_like(first_config<HostConfig>(folder, kHostRole, admin.hosts.size()), admin,
                  options.nvm > 0, "--nvm");
    if (!plan) return fail(plan);
    node = pool_node_config(*plan);
  }
  if (node) node->id = admin.pool_nodes.size();
  return node;
}

// Without a pool to ask, a new host could not tell itself from one that a restored etcd has
// forgotten. If etcd is down, the host asks for an order instead.
void tell_etcd_of_new_host(const AdminConfig& admin, uint32_t id) {
  LinuxLoop loop;
  const auto etcd = EtcdGateway::make(loop, admin.etcd_options());
  if (etcd) std::ignore = loop.run(Registry(**etcd).put_new_host(id));
}

Result<> place(StorageConfig& node, const Role& role, const ClusterFolder& folder,
               const AdminConfig& admin, const Options& options) {
  if (options.machine.empty()) {
    if (!is_local_cluster(admin.cluster))
      return fail(Code::invalid, "say where the node is to run, with --machine");
    PortAllocator ports;
    place_locally(node, role, "127.0.0.1", ports);
    return {};
  }
  if (Result<> valid = check_machine(options.machine); !valid) return valid;
  MachineFolders folders =
      is_local_cluster(admin.cluster) ? MachineFolders() : folders_of_cluster(folder, role);
  if (!options.folders.data.empty()) folders.data = options.folders.data;
  if (!options.folders.runtime.empty()) folders.runtime = options.folders.runtime;
  place_on_machine(node, role, options.machine, folders);
  return {};
}

// A command that is repeated would add a node that can never start, and new hosts wait for such.
Result<> check_address_is_free(const StorageConfig& node, const Role& role,
                               const AdminConfig& admin) {
  const auto& addresses = role.name == kHostRole.name ? admin.hosts : admin.pool_nodes;
  const auto taken = std::ranges::find(addresses, node.address());
  if (taken == addresses.end()) return {};
  return fail(
      Code::conflict,
      fmt::format("{0}/{1} is already at {2}. Start that node there, if need be on an empty "
                  "disk, or first retire it with `tierswap {0} rm {1}`",
                  role.name, taken - addresses.begin(), *taken));
}

Result<> add(const Role& role, auto next_node, const Options& options) {
  const ClusterFolder folder(options.cluster);
  const Result<Fd> locked = folder.lock();
  if (!locked) return fail(locked);
  const Result<AdminConfig> admin = folder.read_admin();
  if (!admin) return fail(admin);
  auto next = next_node(folder, *admin, options);
  if (!next) return fail(next);
  auto& node = *next;
  if (options.nvm > 0) node.nvm = options.nvm;
  if (Result<> placed = place(node, role, folder, *admin, options); !placed) return placed;
  if (Result<> free = check_address_is_free(node, role, *admin); !free) return free;
  if (role.name == kPoolRole.name && !options.machine.empty()) {
    if (Result<> own = check_own_machine(node.address(), admin->pool_nodes); !own) return own;
  }
  Result<ClusterDraft> draft = ClusterDraft::open(folder);
  if (!draft) return fail(draft);
  draft->add(node);
  if (Result<> written = draft->write(); !written) return written;
  if (role.name == kHostRole.name && admin->pool_nodes.empty())
    tell_etcd_of_new_host(*admin, node.id);
  if (options.machine.empty()) LocalCluster::await_reservation(options.cluster, node.listen);

  const std::string file = folder.config_file(role, node.id);
  fmt::print("{}\n", file);
  fmt::print(stderr, "{}/{} joins when it starts. {}\n", role.name, node.id,
             options.machine.empty()
                 ? fmt::format("Run: tierswap {} --config {}", role.command, file)
                 : fmt::format("Copy that folder's files to its /etc/tierswap, and start "
                               "tierswap-{}.",
                               role.command));
  if (role.name == kPoolRole.name && admin->pool_nodes.empty() && !admin->hosts.empty()) {
    fmt::print(stderr,
               "A pool needs two nodes. A host uses it only once `has_pool = false` is removed "
               "from its config, and it is restarted.\n");
  }
  return {};
}

CLI::App& define_add(CLI::App& parent, const Role& role, auto next_node,
                     const std::shared_ptr<Options>& options) {
  CLI::App& command =
      add_command(parent, "add", fmt::format("Make the keys and config for a new {}/N", role.name),
                  fmt::format("tierswap {} add --machine 10.0.0.9 --cluster ./cluster", role.name));
  add_cluster_option(command, options->cluster);
  command
      .add_option("--machine", options->machine,
                  "Where it is to run; leave out for a cluster of `up`")
      ->type_name("MACHINE[:PORT]");
  add_folder_options(command, options->folders);
  add_size_option(command, "--nvm", options->nvm,
                  fmt::format("Its NVM; by default as much as {}/0 has", role.name));
  on_run(command, [&role, next_node, options] { return add(role, next_node, *options); });
  return command;
}

}  // namespace

CLI::App& define_host_add(CLI::App& host) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = define_add(host, kHostRole, next_host, options);
  add_size_option(command, "--dram", options->dram, "Its DRAM tier; by default as host/0's");
  return command;
}

CLI::App& define_pool_add(CLI::App& pool) {
  return define_add(pool, kPoolRole, next_pool_node, std::make_shared<Options>());
}

}  // namespace tierswap
