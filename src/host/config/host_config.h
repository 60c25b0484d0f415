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
  uint64_t memory = 0;
  std::filesystem::path secret;
  std::filesystem::path sockets;
  // Lets hypervisors run as another user than the daemon, and changes no speed that was measured.
  // It is off, when empty, because the group may add VMs and gains the use of userfaultfd
  // (journal/227). Set it where QEMU has a user of its own, as under libvirt.
  std::string guest_group;
  double overcommit = 1.6;
  std::string policy = kDefaultPolicy;
  std::string sharing = "machine";
  double stall_target = 0.01;
  // Above 1, the host admits that many times the quota, and bets that pages compress. How many more
  // VMs that safely holds was not measured. It is off, at 1, because such a host is guaranteed no
  // room in the pool, so writes within a quota can be refused (journal/170). Raise it only where
  // the guests' pages are known to compress, and a refusal can be borne.
  double overbook = 1;
  // Bounds the drive's wear. It is off, at 0, because only the operator knows the drive's rating,
  // and the heaviest writers stall once it is spent (journal/495). Set it on flash.
  uint64_t write_budget = 0;
  uint64_t index_memory = 0;
  uint32_t threads = 0;
  uint32_t write_timeout_s = 10;
  uint64_t request_memory = 4 * kGiB;
  bool has_pool = true;
  bool shield = true;
  bool vm_metrics = true;
  // Off, since the port asks for no key. Turn it on for a Prometheus on another machine, once a
  // firewall keeps all others away. See journal/bugs/3706.
  bool public_vm_metrics = false;

  const std::filesystem::path& socket_folder() const { return sockets.empty() ? runtime : sockets; }
};

std::optional<Sharing> parse_sharing(std::string_view name);
uint64_t memory_for_guests(const HostConfig& config);  // `memory`, or its default on this machine.
Settings settings_of(HostConfig& config);
Result<> check(const HostConfig& config);

}  // namespace tierswap
