// A host's config file. It is a layer of its own, so that `tierswap init` can write one without
// depending on the daemon. The help text of each setting is in host_config.cc.
#pragma once

#include "daemon/config.h"
#include "host/placement/policy.h"
#include "host/swap/memory_budget.h"

namespace tierswap {

inline constexpr size_t kSecretBytes = 32;

struct HostConfig : StorageConfig {
  uint64_t dram = 0;
  std::filesystem::path secret;
  std::filesystem::path sockets;
  std::string guest_group;
  double overcommit = 1.6;
  std::string policy = kDefaultPolicy;
  std::string sharing = "all";
  double stall_target = 0.01;
  double overbook = 1;
  uint64_t index_memory = 0;
  uint32_t threads = 0;
  uint32_t write_timeout_s = 10;
  uint64_t request_memory = 4 * kGiB;
  bool has_pool = true;
  bool shield = true;
  bool vm_metrics = false;

  const std::filesystem::path& socket_folder() const { return sockets.empty() ? runtime : sockets; }
};

std::optional<Sharing> parse_sharing(std::string_view name);
Settings settings_of(HostConfig& config);
Result<> check(const HostConfig& config);

}  // namespace tierswap
