#include "fleet/fleet_part.h"

#include <fmt/format.h>

#include "base/address.h"
#include "base/size.h"
#include "bench/start_time.h"
#include "daemon/files.h"
#include "etcd/cli/member_setup.h"
#include "fleet/fleet_run.h"
#include "registry/names.h"

namespace tierswap {
namespace {

constexpr int kPortsPerHost = 2;

std::vector<uint32_t> numbers_on(const std::string& machine,
                                 const std::vector<std::string>& addresses) {
  std::vector<uint32_t> numbers;
  for (uint32_t id = 0; id < addresses.size(); ++id) {
    if (parse_address(addresses[id]).value_or(Address{}).host == machine) numbers.push_back(id);
  }
  return numbers;
}

template <class Config>
Result<> find_processes(const FleetPart& part, const Role& role,
                        const std::vector<std::string>& addresses, std::vector<pid_t>& found) {
  for (const uint32_t id : numbers_on(part.machine, addresses)) {
    const auto config = read_config<Config>(ClusterFolder(part.cluster).config_file(role, id));
    if (!config) return fail(config);
    found.push_back(lock_holder(node_lock(config->runtime)));
    if (found.back() == 0) {
      return fail(Code::not_found,
                  fmt::format("{}/{} does not run on this machine; start it first", role.name, id));
    }
  }
  return {};
}

Result<FleetShare> share_of(const FleetPart& part, const AdminConfig& admin) {
  FleetShare share{part.machine, ClusterFolder(part.cluster),
                   numbers_on(part.machine, admin.hosts)};
  for (const uint32_t id : numbers_on(part.machine, admin.pool_nodes))
    share.pool_node_names.insert(node_name(PoolNodeId{id}));
  Result<> found =
      find_processes<PoolNodeConfig>(part, kPoolRole, admin.pool_nodes, share.pool_nodes);
  if (found)
    found = find_processes<EtcdMemberConfig>(part, kEtcdRole, admin.etcd, share.etcd_members);
  if (!found) return fail(found);
  if (share.hosts.empty() && share.pool_nodes.empty() && share.etcd_members.empty()) {
    return fail(Code::invalid,
                "the cluster has nothing on " + part.machine +
                    "; name a machine that `bench fleet init` was given, without a port");
  }
  return share;
}

}  // namespace

Result<> init_fleet(InitOptions init, FleetOptions options) {
  const std::vector<std::string> machines = std::exchange(init.machines.hosts, {});
  options.pool_nodes = init.machines.pool_nodes.size();
  if (machines.empty() || options.pool_nodes == 0)
    return fail(Code::invalid, "name the machines of both --hosts and --pool-nodes");
  if (const Result<> valid = check(options); !valid) return valid;
  for (uint32_t id = 0; id < options.hosts_and_senders(); ++id) {
    init.machines.hosts.push_back(
        address_on(machines[id % machines.size()], kHostRole,
                   kPortsPerHost * static_cast<int>(id / machines.size())));
  }
  const Result<> made = init_cluster(init, pool_plan(options));
  if (made) {
    fmt::print(
        stderr,
        "Start no host: `bench fleet --part` emulates them. Each pool node takes {} of disk.\n",
        format_size(pool_plan(options).pool_node_nvm));
  }
  return made;
}

Result<FleetReport> run_fleet_part(FleetOptions options, const FleetPart& part) {
  const Result<AdminConfig> admin = ClusterFolder(part.cluster).read_admin();
  if (!admin) return fail(admin);
  if (options.senders >= admin->hosts.size())
    return fail(Code::invalid, "give --senders as `bench fleet init` was given it");
  options.hosts = admin->hosts.size() - options.senders;
  options.pool_nodes = admin->pool_nodes.size();
  if (const Result<> valid = check(options); !valid) return fail(valid);
  Result<FleetShare> share = share_of(part, *admin);
  if (!share) return fail(share);

  Console console;
  share->await_start = [&] {
    return sleep_until_start(on_own_clock(part.start_at), part.cue, part.machine,
                             std::bind_front(&Console::progress, &console));
  };
  const auto folder = make_fleet_folder(options, console);
  if (!folder) return fail(folder);
  return run_fleet_share(options, *share, **folder, console);
}

}  // namespace tierswap
