#include "etcd/cli/member_setup.h"

#include "base/address.h"

namespace tierswap {
namespace {

// A malformed address is reported when the member's config is checked.
std::string host_in(const std::string& address) {
  return parse_address(address).value_or(Address{"-"}).host;
}

}  // namespace

void add_etcd_members(ClusterDraft& draft, const std::vector<EtcdMemberPlan>& members) {
  std::vector<std::string> clients;
  std::vector<std::string> peers;
  for (const EtcdMemberPlan& member : members) {
    clients.push_back(member.client_address);
    peers.push_back(member.peer_address);
  }
  draft.use_etcd(clients);
  for (const EtcdMemberPlan& member : members) {
    EtcdMemberConfig config = member.config;
    config.peers = peers;
    config.first_start = draft.add_file(kEtcdRole, config.id, "etcd-member.first-start",
                                        std::string(kNewClusterText) + "\n");
    draft.add_node(kEtcdRole, config,
                   {host_in(member.client_address), host_in(member.peer_address)});
  }
}

std::vector<EtcdMemberPlan> plan_etcd_members(const std::vector<std::string>& machines,
                                              const MachineFolders& folders) {
  std::vector<EtcdMemberPlan> members(machines.size());
  for (uint32_t id = 0; id < machines.size(); ++id) {
    members[id].config.id = id;
    place_folders_and_metrics(members[id].config, kEtcdRole, machines[id], folders);
    members[id].client_address = address_on(machines[id], kEtcdRole, 0);
    members[id].peer_address = address_on(machines[id], kEtcdRole, 2);
  }
  return members;
}

}  // namespace tierswap
