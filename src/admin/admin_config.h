// admin.toml, which tells an operator's commands how to reach a cluster.
#pragma once

#include "daemon/config.h"

namespace tierswap {

struct AdminConfig : ClusterAccess {
  EtcdOptions etcd_options() const {
    EtcdOptions options = ClusterAccess::etcd_options();
    options.is_patient = true;
    return options;
  }

  // The nodes' addresses by number. A retired node's is empty.
  std::vector<std::string> hosts;
  std::vector<std::string> pool_nodes;
  std::optional<uint32_t> own_host;  // Set if the key is that host's, and not the operator's.
};

Settings settings_of(AdminConfig& config);

// `directory` is the one that `tierswap init` or `tierswap up` made.
std::filesystem::path admin_config_file(const std::filesystem::path& directory);
Result<AdminConfig> read_admin_config(const std::filesystem::path& directory);
// The same, but a host's own folder will do too, with its host.toml and its key.
Result<AdminConfig> read_admin_or_host_config(const std::filesystem::path& directory);

}  // namespace tierswap
