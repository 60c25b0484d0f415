// What each kind of process is told in its config file. The descriptions are in config.cc.
#pragma once

#include "daemon/settings.h"
#include "host/placement/policy.h"
#include "io/linux/etcd_gateway.h"

namespace tierswap {

inline constexpr size_t kSecretBytes = 32;

// How a process proves who it is, and finds the registry.
struct Membership {
  std::string cluster;
  TlsFiles tls;
  std::vector<std::string> etcd;
  TlsFiles etcd_tls;  // For an etcd with an authority of its own.

  EtcdOptions etcd_options() const { return {etcd, etcd_tls.ca.empty() ? tls : etcd_tls, cluster}; }
};

struct NodeConfig : Membership {
  uint32_t id = 0;
  std::filesystem::path data;
  std::filesystem::path runtime;
  std::string metrics;
};

// A node that keeps pages.
struct StorageConfig : NodeConfig {
  std::string listen;
  std::string advertise;
  std::filesystem::path mount_note;
  uint64_t nvm = 0;
  uint32_t nvm_read_us = 10;
  uint32_t nvm_write_us = 20;
  bool nvm_direct = false;

  const std::string& address() const { return advertise.empty() ? listen : advertise; }
};

struct PoolNodeConfig : StorageConfig {};

struct HostConfig : StorageConfig {
  uint64_t dram = 0;
  std::filesystem::path secret;
  std::filesystem::path sockets;
  std::string policy = kDefaultPolicy;
  double overbook = 1;
  uint64_t index_memory = 0;
  uint32_t threads = 1;
  uint32_t hold_s = 10;
  uint64_t request_memory = 4 * kGiB;
  bool shield = true;
  bool vm_metrics = false;

  const std::filesystem::path& socket_folder() const { return sockets.empty() ? runtime : sockets; }
};

struct EtcdMemberConfig : NodeConfig {
  std::vector<std::string> peers;
  std::filesystem::path first_start;
};

struct AdminConfig : Membership {
  std::vector<std::string> hosts;
  std::vector<std::string> pool_nodes;
};

Settings settings_of(HostConfig& config);
Settings settings_of(PoolNodeConfig& config);
Settings settings_of(EtcdMemberConfig& config);
Settings settings_of(AdminConfig& config);

// Refuses values that are of the right kind and still cannot work.
Result<> check(const HostConfig& config);
Result<> check(const StorageConfig& config);
Result<> check(const EtcdMemberConfig& config);
Result<> check(const Membership& config);

template <class Config>
Result<Config> read_config(const std::filesystem::path& file) {
  Config config;
  if (const Result<> read = read_settings(file, settings_of(config)); !read) return fail(read);
  if (const Result<> sound = check(config); !sound) {
    return fail(Code::invalid, file.string() + ": " + sound.error().message);
  }
  return config;
}

template <class Config>
std::string render_config(Config config) {
  return render_settings(settings_of(config));
}

}  // namespace tierswap
