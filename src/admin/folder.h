// A cluster's folder, as `init` and `up` write it:
//
//   admin.toml, keys/    what an operator's commands need, and the authority
//   config/host0/        all that one node needs: host.toml, its keys and its secret
//
// Files are named by role, so the folders of nodes that share a machine can be copied into one.
#pragma once

#include "admin/authority.h"
#include "admin/plan.h"
#include "daemon/config.h"

namespace tierswap {

// Everything but the names of key files, and what the nodes have in common.
struct Blueprint {
  std::string cluster;
  std::vector<std::string> etcd;
  std::vector<EtcdMemberConfig> etcd_members;
  std::vector<PoolNodeConfig> pool_nodes;
  std::vector<HostConfig> hosts;
};

struct Role {
  std::string name;     // As in "pool/0".
  std::string command;  // As in "tierswap pool-node".
  uint16_t usual_port;
};
inline const Role kEtcdRole{"etcd", "etcd-member", 7420};
inline const Role kPoolRole{"pool", "pool-node", 7410};
inline const Role kHostRole{"host", "host", 7400};

// The plan's settings, with no addresses or paths yet.
HostConfig host_config(const ClusterPlan& plan);
PoolNodeConfig pool_node_config(const ClusterPlan& plan);

// `stem` and a random suffix, so that one cluster never takes another's disk for its own.
std::string new_cluster_name(const std::string& stem);

class ClusterFolder {
 public:
  explicit ClusterFolder(std::filesystem::path path) : path_(std::move(path)) {}

  std::filesystem::path admin_file() const { return path_ / "admin.toml"; }
  std::filesystem::path config_file(const Role& role, uint32_t id) const;
  bool holds_cluster() const;
  Result<AdminConfig> read_admin() const;

  Result<> create(const Blueprint& blueprint) const;
  // The node's id must be the next.
  Result<> add(const HostConfig& node) const;
  Result<> add(const PoolNodeConfig& node) const;
  // Blanks a retired node's address in admin.toml. Its place in the list stays taken, and its
  // config and keys stay where they are.
  Result<> remove(const Role& role, uint32_t id) const;

 private:
  std::filesystem::path path_;
};

}  // namespace tierswap
