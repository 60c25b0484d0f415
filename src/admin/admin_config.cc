#include "admin/admin_config.h"

#include "host/config/host_config.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

bool is_hosts_folder(const fs::path& directory) {
  std::error_code ignored;
  return !fs::exists(admin_config_file(directory), ignored) &&
         fs::exists(directory / "host.toml", ignored);
}

}  // namespace

Settings settings_of(AdminConfig& config) {
  return access_settings(config) + external_etcd_settings(config) +
         Settings{
             {"hosts", &config.hosts,
              "Hosts by number, to be asked even when etcd is down. A retired one is blank."},
             {"pool_nodes", &config.pool_nodes, "Pool nodes, likewise."},
         };
}

fs::path admin_config_file(const fs::path& directory) { return directory / "admin.toml"; }

Result<AdminConfig> read_admin_config(const fs::path& directory) {
  const fs::path file = admin_config_file(directory);
  if (std::error_code ignored; fs::exists(file, ignored)) return read_config<AdminConfig>(file);
  const char* problem = is_hosts_folder(directory)
                            ? " has only a host's key, and this needs the operator's"
                            : " holds no cluster";
  return fail(Code::not_found,
              directory.string() + problem +
                  "; give --cluster the folder that `tierswap up` or `tierswap init` made");
}

Result<AdminConfig> read_admin_or_host_config(const fs::path& directory) {
  if (!is_hosts_folder(directory)) return read_admin_config(directory);
  const Result<HostConfig> host = read_config<HostConfig>(directory / "host.toml");
  if (!host) return fail(host);
  AdminConfig config{static_cast<const ClusterAccess&>(*host)};
  config.hosts.resize(host->id);
  config.hosts.push_back(host->address());
  config.own_host = host->id;
  return config;
}

}  // namespace tierswap
