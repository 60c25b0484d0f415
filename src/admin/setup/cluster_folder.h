// A cluster's folder, as `tierswap init` and `tierswap up` write it:
//
//   admin.toml, keys/    what an operator and a scheduler need, and the certificate authority
//   config/host0/        all that one node needs: host.toml, its keys and its secret
//
// A node's files are named after its role, so the folders of nodes that share a machine can be
// copied into one. A command holds the folder's lock from before it reads until it has written.
#pragma once

#include <map>

#include "admin/admin_config.h"
#include "admin/setup/authority.h"
#include "admin/setup/plan.h"
#include "host/config/host_config.h"
#include "io/linux/fd.h"
#include "pool/config/pool_node_config.h"

namespace tierswap {

// A kind of node.
struct Role {
  std::string name;     // As in "pool/0".
  std::string command;  // As in "tierswap pool-node".
  uint16_t default_port;
};
inline const Role kPoolRole{"pool", "pool-node", 7410};
inline const Role kHostRole{"host", "host", 7400};

// A config with the plan's sizes and settings, and no addresses or paths yet.
HostConfig host_config(const ClusterPlan& plan);
PoolNodeConfig pool_node_config(const ClusterPlan& plan);

// `stem` and a random suffix, so that no cluster takes another's disk or etcd keys for its own.
std::string new_cluster_name(const std::string& stem);

class ClusterFolder {
 public:
  explicit ClusterFolder(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path config_file(const Role& role, uint32_t id) const;
  bool holds_cluster() const;
  // Waits for any other command that has it. It lasts until the descriptor is closed.
  Result<Fd> lock() const;
  // Likewise, and makes the folder if need be. Fails if it holds a cluster by then.
  Result<Fd> lock_for_new_cluster() const;
  Result<AdminConfig> read_admin() const { return read_admin_config(path_); }
  Result<Authority> read_authority() const;
  // Replaces a file within it. Root does so as the cluster's owner, who could not read it
  // otherwise.
  Result<> write(const std::filesystem::path& file, ByteView contents) const;

  // Blanks a retired node's address in admin.toml. Its number stays taken, and its config and keys
  // stay where they are.
  Result<> remove(const Role& role, uint32_t id) const;

 private:
  std::filesystem::path path_;
};

// Collects the files of a new cluster, or of new nodes, in memory, so that none is written unless
// every config is valid. A new cluster must be told of its etcd before any node is added.
class ClusterDraft {
 public:
  // For a new cluster, with a new certificate authority.
  static ClusterDraft create(ClusterFolder folder, const std::string& cluster);
  // For the cluster that the folder holds.
  static Result<ClusterDraft> open(ClusterFolder folder);

  // An etcd that accepts the cluster's own certificates.
  void use_etcd(std::vector<std::string> addresses) { admin_.etcd = std::move(addresses); }
  // An etcd with a certificate authority of its own. The operator and every node, including those
  // that are added later, get a copy of the files. Fails if they cannot be used.
  Result<> use_external_etcd(std::vector<std::string> addresses, const TlsFiles& files);

  // The node gets the next free number.
  void add(HostConfig host);
  void add(PoolNodeConfig node);

  // For any other kind of node. Its certificate is also valid for the names and IP addresses in
  // `hosts`.
  template <class Config>
  void add_node(const Role& role, Config config, const std::vector<std::string>& hosts = {}) {
    add_access(role, config, hosts);
    add_config(role, config.id, render_config(config), check(config));
  }
  // Puts a file beside a node's config. Returns `name`, by which the config can refer to it.
  std::filesystem::path add_file(const Role& role, uint32_t id, std::filesystem::path name,
                                 Bytes contents);

  Result<> write() const;

 private:
  ClusterDraft(ClusterFolder folder, Authority authority, AdminConfig admin)
      : folder_(std::move(folder)), authority_(std::move(authority)), admin_(std::move(admin)) {}

  TlsFiles add_keys(const std::filesystem::path& home, const std::filesystem::path& stem,
                    const Credentials& credentials);
  Result<> read_etcd_keys(const TlsFiles& files);
  TlsFiles add_etcd_keys(const std::filesystem::path& home, const std::filesystem::path& folder);
  void add_access(const Role& role, NodeConfig& config, const std::vector<std::string>& hosts);
  void add_config(const Role& role, uint32_t id, std::string text, const Result<>& valid);

  ClusterFolder folder_;
  Authority authority_;
  AdminConfig admin_;
  bool is_new_ = false;  // Then write() takes the folder's lock. Otherwise the caller has it.
  Revocations revoked_;
  std::string etcd_ca_;  // These two are for an external etcd.
  Credentials etcd_client_;
  std::map<std::filesystem::path, Bytes> files_;
  Result<> first_error_;
};

}  // namespace tierswap
