#include "cli/cluster/local_layout.h"

#include <fmt/core.h>

#include "daemon/process.h"
#include "etcd/cli/member_setup.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

// A Unix socket's path has at most 107 bytes, and must leave room for the socket's own name.
constexpr size_t kMaxSocketFolderLength = 50;
constexpr const char* kNameStem = "local";

// Paths are relative to config/NODE/, so the cluster's folder may be moved.
void place(NodeConfig& config, const Role& role, const std::string& ip, PortAllocator& ports) {
  config.data = fmt::format("../../{}{}", role.name, config.id);
  config.runtime = fmt::format("../../run/{}{}", role.name, config.id);
  config.metrics = ports.pick(ip);
}

std::string ip_in(const ClusterPlan& plan, const Role& role, uint32_t id) {
  return plan.ip_of(fmt::format("{}/{}", role.name, id));
}

std::vector<EtcdMemberPlan> plan_local_etcd(const ClusterPlan& plan, PortAllocator& ports) {
  std::vector<EtcdMemberPlan> members(plan.etcd_nodes);
  for (uint32_t id = 0; id < plan.etcd_nodes; ++id) {
    const std::string ip = ip_in(plan, kEtcdRole, id);
    members[id].config.id = id;
    place(members[id].config, kEtcdRole, ip, ports);
    members[id].client_address = ports.pick(ip);
    members[id].peer_address = ports.pick(ip);
  }
  return members;
}

std::vector<std::string> addresses_of(const StorageConfig& config) { return {config.listen}; }
std::vector<std::string> addresses_of(const EtcdMemberConfig& config) {
  return {config.etcd[config.id], config.peers[config.id]};
}

template <class Config>
Result<> read_nodes(const fs::path& directory, const Role& role, std::vector<LocalNode>& nodes) {
  std::error_code ignored;
  for (uint32_t id = 0;; ++id) {
    const fs::path file = ClusterFolder(directory).config_file(role, id);
    if (!fs::exists(file, ignored)) return {};
    const Result<Config> config = read_config<Config>(file);
    if (!config) return fail(config);
    if (config->runtime.parent_path() != directory / "run") {
      return fail(Code::invalid,
                  file.string() + " is for another machine; give `up` a folder of its own");
    }
    nodes.push_back({.name = fmt::format("{}/{}", role.name, id),
                     .argv = {program_folder() / "tierswap", role.command, "--config", file},
                     .data = config->data,
                     .runtime = config->runtime,
                     .log = directory / "logs" / fmt::format("{}{}.log", role.name, id),
                     .addresses = addresses_of(*config),
                     .metrics = config->metrics});
  }
}

}  // namespace

bool is_local_cluster(const std::string& cluster) { return cluster.starts_with(kNameStem); }

void place_locally(StorageConfig& config, const Role& role, const std::string& ip,
                   PortAllocator& ports) {
  place(config, role, ip, ports);
  config.listen = ports.pick(ip);
}

Result<> create_local_configs(const fs::path& directory, const ClusterPlan& plan,
                              PortAllocator& ports) {
  if (plan.etcd_nodes == 0) return fail(Code::invalid, "a cluster needs at least one etcd member");
  if (plan.pool_nodes == 1) {
    return fail(Code::invalid,
                "the pool keeps two copies of everything; give it two nodes or more, or none");
  }
  const std::string cluster = new_cluster_name(kNameStem);
  ClusterDraft draft = ClusterDraft::create(ClusterFolder(directory), cluster);
  add_etcd_members(draft, plan_local_etcd(plan, ports));
  for (uint32_t id = 0; id < plan.pool_nodes; ++id) {
    PoolNodeConfig node = pool_node_config(plan);
    node.id = id;
    place_locally(node, kPoolRole, ip_in(plan, kPoolRole, id), ports);
    draft.add(std::move(node));
  }
  for (uint32_t id = 0; id < plan.hosts; ++id) {
    HostConfig host = host_config(plan);
    host.id = id;
    place_locally(host, kHostRole, ip_in(plan, kHostRole, id), ports);
    host.shield = false;  // A trial must not outrank this machine's other work.
    if ((directory / "run/host000").string().size() > kMaxSocketFolderLength) {
      host.sockets = short_socket_folder(cluster) / host.data.filename();
    }
    draft.add(std::move(host));
  }
  return draft.write();
}

Result<std::vector<LocalNode>> read_local_nodes(const fs::path& directory) {
  std::vector<LocalNode> nodes;
  Result<> read = read_nodes<HostConfig>(directory, kHostRole, nodes);
  if (read) read = read_nodes<PoolNodeConfig>(directory, kPoolRole, nodes);
  if (read) read = read_nodes<EtcdMemberConfig>(directory, kEtcdRole, nodes);
  if (!read) return fail(read);
  return nodes;
}

fs::path short_socket_folder(const std::string& cluster) { return "/tmp/tierswap-" + cluster; }

}  // namespace tierswap
