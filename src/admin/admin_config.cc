#include "admin/admin_config.h"

namespace tierswap {

namespace fs = std::filesystem;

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
  return fail(Code::not_found,
              directory.string() +
                  " holds no cluster; name the folder that `tierswap up` or `tierswap init` made");
}

}  // namespace tierswap
