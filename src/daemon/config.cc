#include "daemon/config.h"

#include <fmt/core.h>

#include "base/address.h"
#include "base/limits.h"
#include "registry/names.h"

namespace tierswap {

EtcdOptions StorageConfig::node_etcd_options(const std::string& node_name) const {
  EtcdOptions options = etcd_options();
  if (has_external_etcd()) options.veto_key = retirement_key(node_name);
  return options;
}

Settings access_settings(ClusterAccess& config) {
  return {
      {"cluster", &config.cluster,
       "The cluster's name, which its disks and its keys in etcd carry.", kRequired},
      {"etcd", &config.etcd, "The client addresses of etcd's members.", kRequired},
      {"ca", &config.tls.ca, "The certificate of the cluster's certificate authority.", kRequired},
      {"certificate", &config.tls.certificate, "This process's certificate.", kRequired},
      {"key", &config.tls.key, "That certificate's private key.", kRequired},
  };
}

Settings external_etcd_settings(ClusterAccess& config) {
  return {
      {"etcd_ca", &config.etcd_tls.ca, "For an external etcd: its certificate authority."},
      {"etcd_certificate", &config.etcd_tls.certificate,
       "For an external etcd: the client certificate to present."},
      {"etcd_key", &config.etcd_tls.key, "For an external etcd: that certificate's private key."},
  };
}

Settings node_settings(NodeConfig& config) {
  return {
      {"id", &config.id, "The N in this node's name, as its certificate has it.", kRequired},
      {"data", &config.data, "The folder for this node's durable state.", kRequired},
      {"runtime", &config.runtime,
       "A folder that outlives the process and is not on the data's disk.", kRequired},
      {"metrics", &config.metrics,
       "Where to serve /metrics and /health, in plain HTTP. Empty: nowhere."},
  };
}

Settings storage_settings(StorageConfig& config) {
  return Settings{
             {"listen", &config.listen, "The address to listen on.", kRequired},
             {"advertise", &config.advertise, "The address that others connect to, if it differs."},
             {"mount_note", &config.mount_note,
              "A file that records which mount `data` is on, so as not to start without it."},
             {"nvm", &config.nvm, "The size of this node's NVM. It can be raised later.",
              kRequired},
             {"nvm_device", &config.nvm_device,
              "A block device to keep it on, which must be all zeros at first. Empty: a file in "
              "`data`."},
             {"nvm_read_us", &config.nvm_read_us, "Latency added to each read. Use 0 on real NVM."},
             {"nvm_write_us", &config.nvm_write_us, "Latency added to each durable write."},
             {"nvm_direct", &config.nvm_direct, "Whether to bypass the page cache."},
         } +
         access_settings(config) + external_etcd_settings(config);
}

Result<> check_addresses(const char* key, const std::vector<std::string>& addresses) {
  if (addresses.empty()) return fail(Code::invalid, fmt::format("`{}` must list an address", key));
  for (const std::string& address : addresses) {
    if (const auto parsed = parse_address(address); !parsed) {
      return fail(Code::invalid, fmt::format("`{}`: {}", key, parsed.error().message));
    }
  }
  return {};
}

Result<> check(const ClusterAccess& config) {
  if (config.cluster.empty() || config.cluster.contains('/')) {
    return fail(Code::invalid, "`cluster` must be a name without a slash");
  }
  if (config.cluster.size() > kMaxClusterNameBytes) {
    return fail(Code::invalid,
                fmt::format("`cluster` must be a name of at most {} bytes", kMaxClusterNameBytes));
  }
  if (config.etcd_tls.certificate.empty() == config.has_external_etcd() ||
      config.etcd_tls.key.empty() == config.has_external_etcd()) {
    return fail(Code::invalid, "set all of `etcd_ca`, `etcd_certificate` and `etcd_key`, or none");
  }
  return check_addresses("etcd", config.etcd);
}

Result<> check(const NodeConfig& config) {
  if (config.data.empty() || config.runtime.empty() ||
      (config.runtime / "").string().starts_with((config.data / "").string())) {
    return fail(Code::invalid, "`runtime` must be a folder outside `data`");
  }
  if (!config.metrics.empty()) {
    if (Result<> valid = check_addresses("metrics", {config.metrics}); !valid) return valid;
  }
  return check(static_cast<const ClusterAccess&>(config));
}

Result<> check(const StorageConfig& config) {
  if (config.nvm < kMinNvmBytes) return fail(Code::invalid, "`nvm` must be at least 4MiB");
  if (Result<> valid = check_addresses("listen", {config.listen}); !valid) return valid;
  if (Result<> valid = check_addresses("advertise", {config.address()}); !valid) return valid;
  if (may_collide(config.metrics, config.listen))
    return fail(Code::invalid, "`metrics` needs another port than `listen`");
  if (config.address().starts_with("0.0.0.0:") || config.address().starts_with("[::]:")) {
    return fail(Code::invalid, "set `advertise` to the address at which others reach this node");
  }
  return check(static_cast<const NodeConfig&>(config));
}

}  // namespace tierswap
