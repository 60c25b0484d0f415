#include "cluster/production_layout.h"

#include <fmt/core.h>

#include "base/address.h"

namespace tierswap {
namespace {

std::string address_on(const std::string& machine, const Role& role, int port_offset) {
  const Address address = parse_address(machine).value_or(Address{machine, role.usual_port});
  const bool bare_v6 = address.host.contains(':') && !address.host.starts_with('[');
  return fmt::format("{}:{}", bare_v6 ? "[" + address.host + "]" : address.host,
                     address.port + port_offset);
}

void place(NodeConfig& config, const Role& role, const std::string& machine) {
  config.data = "/var/lib/tierswap/" + role.command;
  config.runtime = "/run/tierswap/" + role.command;
  config.metrics = address_on(machine, role, 1);
}

}  // namespace

void place_on_machine(StorageConfig& config, const Role& role, const std::string& machine) {
  place(config, role, machine);
  config.listen = address_on(machine, role, 0);
  config.advertise.clear();
}

Blueprint production_blueprint(const Machines& machines, const ClusterPlan& plan) {
  Blueprint blueprint{.cluster = new_cluster_name("tierswap")};
  std::vector<std::string> peers;
  for (const std::string& machine : machines.etcd) {
    EtcdMemberConfig& member = blueprint.etcd_members.emplace_back();
    member.id = peers.size();
    place(member, kEtcdRole, machine);
    blueprint.etcd.push_back(address_on(machine, kEtcdRole, 0));
    peers.push_back(address_on(machine, kEtcdRole, 2));
  }
  for (EtcdMemberConfig& member : blueprint.etcd_members) member.peers = peers;
  for (const std::string& machine : machines.pool_nodes) {
    place_on_machine(blueprint.pool_nodes.emplace_back(pool_node_config(plan)), kPoolRole, machine);
  }
  for (const std::string& machine : machines.hosts) {
    place_on_machine(blueprint.hosts.emplace_back(host_config(plan)), kHostRole, machine);
  }
  return blueprint;
}

}  // namespace tierswap
