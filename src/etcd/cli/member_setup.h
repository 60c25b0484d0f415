// Makes the keys and configs of supervised etcd members, for `tierswap init` and `tierswap up`.
#pragma once

#include "admin/setup/machine_layout.h"
#include "etcd/member_config.h"

namespace tierswap {

inline const Role kEtcdRole{"etcd", "etcd-member", 7420};

struct EtcdMemberPlan {
  EtcdMemberConfig config;  // With its id, its folders and its metrics address.
  std::string client_address;
  std::string peer_address;
};

// Makes these members the cluster's etcd. They are in order of their ids.
void add_etcd_members(ClusterDraft& draft, const std::vector<EtcdMemberPlan>& members);

// One member on each machine.
std::vector<EtcdMemberPlan> plan_etcd_members(const std::vector<std::string>& machines,
                                              const MachineFolders& folders);

}  // namespace tierswap
