#include "admin/production_layout.h"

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

// Away from the package's places, nodes of one kind may share a machine; their ports tell them
// apart.
void place(NodeConfig& config, const Role& role, const std::string& machine, const Places& places) {
  const uint16_t port = parse_address(machine).value_or(Address{machine, role.usual_port}).port;
  const bool usual = port == role.usual_port || places.data == Places().data;
  const std::string folder = usual ? role.command : fmt::format("{}-{}", role.command, port);
  config.data = places.data / folder;
  config.runtime = places.runtime / folder;
  config.metrics = address_on(machine, role, 1);
}

}  // namespace

void place_on_machine(StorageConfig& config, const Role& role, const std::string& machine,
                      const Places& places) {
  place(config, role, machine, places);
  config.listen = address_on(machine, role, 0);
  config.advertise.clear();
}

Blueprint production_blueprint(const Machines& machines, const ClusterPlan& plan,
                               const Places& places) {
  Blueprint blueprint{.cluster = new_cluster_name("tierswap")};
  std::vector<std::string> peers;
  for (const std::string& machine : machines.etcd) {
    EtcdMemberConfig& member = blueprint.etcd_members.emplace_back();
    member.id = peers.size();
    place(member, kEtcdRole, machine, places);
    blueprint.etcd.push_back(address_on(machine, kEtcdRole, 0));
    peers.push_back(address_on(machine, kEtcdRole, 2));
  }
  for (EtcdMemberConfig& member : blueprint.etcd_members) member.peers = peers;
  for (const std::string& machine : machines.pool_nodes) {
    place_on_machine(blueprint.pool_nodes.emplace_back(pool_node_config(plan)), kPoolRole, machine,
                     places);
  }
  for (const std::string& machine : machines.hosts) {
    place_on_machine(blueprint.hosts.emplace_back(host_config(plan)), kHostRole, machine, places);
  }
  return blueprint;
}

}  // namespace tierswap
