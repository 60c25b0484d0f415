// The settings that the config files of several kinds of process have in common. Each process adds
// its own in a derived struct, and gives that struct a settings_of() and a check(), which
// read_config() and render_config() call. The help text of each setting is in config.cc.
#pragma once

#include "daemon/settings.h"
#include "io/linux/etcd_gateway.h"

namespace tierswap {

inline constexpr uint64_t kMinNvmBytes = 4 * kMiB;  // For a pool node or a host.

// How a process, be it a node or an operator's command, proves who it is and reaches etcd.
struct ClusterAccess {
  std::string cluster;
  TlsFiles tls;
  std::vector<std::string> etcd;
  TlsFiles etcd_tls;  // Set only for an external etcd, which is one that the operator runs.

  bool has_external_etcd() const { return !etcd_tls.ca.empty(); }
  EtcdOptions etcd_options() const {
    return {etcd, has_external_etcd() ? etcd_tls : tls, cluster, tls.ca};
  }
};

struct NodeConfig : ClusterAccess {
  uint32_t id = 0;
  std::filesystem::path data;
  std::filesystem::path runtime;
  std::string metrics;
};

// A node that stores pages: a host or a pool node.
struct StorageConfig : NodeConfig {
  std::string listen;
  std::string advertise;
  std::filesystem::path mount_note;
  uint64_t nvm = 0;
  std::filesystem::path nvm_device;
  uint32_t nvm_read_us = 10;
  uint32_t nvm_write_us = 20;
  // Bypasses the page cache, so that the NVM file takes none of the machine's memory. That gain was
  // not measured. It is off because every read then goes to the device: on a virtual disk a read
  // took 66 to 93 µs, against 2.8 µs from the cache (journal/011), and durable writes fell from
  // about 100,000 a second to 80,000 (journal/111). Turn it on where the machine has no memory to
  // spare for that cache, and for a fair comparison with Linux's swap. `tierswap init` does.
  bool nvm_direct = false;

  const std::string& address() const { return advertise.empty() ? listen : advertise; }

  // The supervisor's proxy makes etcd refuse a retired node's changes. An external etcd has no such
  // proxy, so with these options the node adds the same condition to each of its own changes.
  EtcdOptions node_etcd_options(const std::string& node_name) const;
};

Settings access_settings(ClusterAccess& config);
Settings external_etcd_settings(ClusterAccess& config);
Settings node_settings(NodeConfig& config);        // Only the fields that NodeConfig adds.
Settings storage_settings(StorageConfig& config);  // All but node_settings().

// These refuse values that have the right type and still cannot work. Each covers its base structs.
Result<> check(const ClusterAccess& config);
Result<> check(const NodeConfig& config);
Result<> check(const StorageConfig& config);
Result<> check_addresses(const char* key, const std::vector<std::string>& addresses);

template <class Config>
Result<Config> read_config(const std::filesystem::path& file) {
  Config config;
  if (const Result<> read = read_settings(file, settings_of(config)); !read) return fail(read);
  if (const Result<> valid = check(config); !valid) {
    return fail(Code::invalid, file.string() + ": " + valid.error().message);
  }
  return config;
}

template <class Config>
std::string render_config(Config config) {
  return render_settings(settings_of(config));
}

}  // namespace tierswap
