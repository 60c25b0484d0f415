#include "daemon/config.h"

#include <fmt/core.h>

#include "base/address.h"
#include "base/limits.h"
#include "host/placement/policy.h"

namespace tierswap {
namespace {

constexpr auto kRequired = Setting::Need::required;
constexpr uint64_t kLeastNvmBytes = 4 * kMiB;
constexpr uint32_t kMaxHosts = 1 << 24;

Settings operator+(Settings first, const Settings& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

Settings membership_settings(Membership& config) {
  return {
      {"cluster", &config.cluster, "The cluster's name. It marks its disks and its keys in etcd.",
       kRequired},
      {"etcd", &config.etcd, "Where etcd's members take calls.", kRequired},
      {"ca", &config.tls.ca, "The certificate of the cluster's authority.", kRequired},
      {"certificate", &config.tls.certificate, "This process's certificate.", kRequired},
      {"key", &config.tls.key, "That certificate's private key.", kRequired},
  };
}

Settings foreign_etcd_settings(Membership& config) {
  return {
      {"etcd_ca", &config.etcd_tls.ca, "For an etcd with an authority of its own: that authority,"},
      {"etcd_certificate", &config.etcd_tls.certificate, "the certificate to show it,"},
      {"etcd_key", &config.etcd_tls.key, "and that certificate's key."},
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
             {"advertise", &config.advertise, "The address that others dial, if it differs."},
             {"mount_note", &config.mount_note,
              "Where it notes the mount that `data` is on, so as not to start without it."},
             {"nvm", &config.nvm, "The size of all this node's NVM files. Fixed once they exist.",
              kRequired},
             {"nvm_read_us", &config.nvm_read_us, "Latency added to each read. Use 0 on real NVM."},
             {"nvm_write_us", &config.nvm_write_us, "Latency added to each durable write."},
             {"nvm_direct", &config.nvm_direct, "Whether to bypass the page cache."},
         } +
         membership_settings(config) + foreign_etcd_settings(config);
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

Result<> check_node(const NodeConfig& config) {
  if (config.data.empty() || config.runtime.empty() ||
      (config.runtime / "").string().starts_with((config.data / "").string())) {
    return fail(Code::invalid, "`runtime` must be a folder outside `data`");
  }
  if (!config.metrics.empty()) {
    if (Result<> sound = check_addresses("metrics", {config.metrics}); !sound) return sound;
  }
  return check(static_cast<const Membership&>(config));
}

}  // namespace

Settings settings_of(HostConfig& config) {
  return node_settings(config) +
         Settings{
             {"dram", &config.dram, "The size of the DRAM tier.", kRequired},
             {"secret", &config.secret, "32 random bytes that encrypt every page. Back them up.",
              kRequired},
             {"sockets", &config.sockets,
              "The folder for the VMs' sockets. Empty: the runtime folder."},
             {"policy", &config.policy, "What places pages: " + policy_names() + "."},
             {"overbook", &config.overbook,
              "Quotas may add up to this many times the space behind them."},
             {"index_memory", &config.index_memory,
              "The most memory that VMs' page tables and pagers may be promised. 0: a quarter of "
              "`nvm`, and 256MiB for each thread."},
             {"threads", &config.threads,
              "Each takes an equal share of DRAM and NVM. Fixed once started."},
             {"hold_s", &config.hold_s,
              "How long making room may fail before a swap disk's write is refused."},
             {"request_memory", &config.request_memory,
              "The most that all VMs' requests may hold. Each VM is charged 16 MiB of it."},
             {"shield", &config.shield,
              "Whether to lock the daemon's memory and keep the OOM killer off it."},
             {"vm_metrics", &config.vm_metrics, "Whether the metrics include series for each VM."},
         } +
         storage_settings(config);
}

Settings settings_of(PoolNodeConfig& config) {
  return node_settings(config) + storage_settings(config);
}

Settings settings_of(EtcdMemberConfig& config) {
  return node_settings(config) + membership_settings(config) +
         Settings{
             {"peers", &config.peers, "Where the members listen for each other, in the same order.",
              kRequired},
             {"first_start", &config.first_start,
              "While this file exists the member may found the cluster. It then deletes it."},
         };
}

Settings settings_of(AdminConfig& config) {
  return membership_settings(config) + foreign_etcd_settings(config) +
         Settings{
             {"hosts", &config.hosts,
              "Hosts by number, to be asked even when etcd is down. A retired one is blank."},
             {"pool_nodes", &config.pool_nodes, "Pool nodes, likewise."},
         };
}

Result<> check(const Membership& config) {
  if (config.cluster.empty() || config.cluster.contains('/')) {
    return fail(Code::invalid, "`cluster` must be a name without a slash");
  }
  return check_addresses("etcd", config.etcd);
}

Result<> check(const StorageConfig& config) {
  if (config.nvm < kLeastNvmBytes) return fail(Code::invalid, "`nvm` must be at least 4MiB");
  if (Result<> sound = check_addresses("listen", {config.listen}); !sound) return sound;
  if (Result<> sound = check_addresses("advertise", {config.address()}); !sound) return sound;
  if (config.address().starts_with("0.0.0.0:") || config.address().starts_with("[::]:")) {
    return fail(Code::invalid, "set `advertise` to the address at which others reach this node");
  }
  return check_node(config);
}

Result<> check(const HostConfig& config) {
  if (config.id >= kMaxHosts)
    return fail(Code::invalid, fmt::format("`id` must be below {}", kMaxHosts));
  if (config.threads == 0 || config.threads > kMaxShards) {
    return fail(Code::invalid, fmt::format("`threads` must be from 1 to {}", kMaxShards));
  }
  if (config.nvm / config.threads < kLeastNvmBytes) {
    return fail(Code::invalid, "`nvm` must be at least 4MiB for each thread");
  }
  if (!(config.overbook >= 1)) return fail(Code::invalid, "`overbook` must be 1 or more");
  if (!make_policy(config.policy)) {
    return fail(Code::invalid,
                fmt::format("there is no policy '{}'; use {}", config.policy, policy_names()));
  }
  return check(static_cast<const StorageConfig&>(config));
}

Result<> check(const EtcdMemberConfig& config) {
  if (config.peers.size() != config.etcd.size() || config.id >= config.peers.size()) {
    return fail(Code::invalid, "`etcd` and `peers` must each list every member, this one at `id`");
  }
  if (Result<> sound = check_addresses("peers", config.peers); !sound) return sound;
  return check_node(config);
}

}  // namespace tierswap
