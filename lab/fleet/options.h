// What `tierswap bench fleet` is asked to do, and the load and the sizes that follow from that.
#pragma once

#include <filesystem>
#include <optional>

#include "admin/setup/plan.h"
#include "base/ids.h"
#include "base/limits.h"
#include "base/result.h"
#include "base/units.h"

namespace tierswap {

// Kestrel's. However small its disk, a pool node has the extents and the pace of repair of this
// one.
inline constexpr uint64_t kFullPoolNodeBytes = 6144 * kGiB;
inline constexpr size_t kSegmentsInFlightOfSender = 4;

struct FleetOptions {
  uint32_t hosts = 16;
  uint32_t pool_nodes = 4;
  // Of each host. Fewer have the same pages and load, and are admitted sooner.
  uint32_t vms = 30;
  bool has_swap_disks = false;  // Otherwise memory guests.
  // Pool pages that each host reads a second, and as many that it changes. They are a tenth of its
  // swap-ins and swap-outs.
  uint32_t rate = 500;
  // Off for the steady load. Turn it on to see the pool when a quarter of the hosts overflow into
  // it.
  bool storm = false;
  uint32_t storm_rate = 131'072;  // Pages a second of each such host: 30 GiB in a minute.
  // Further hosts that only upload segments, at that rate at most. See StormSender.
  uint32_t senders = 0;
  uint64_t sender_bytes = 256 * kMiB;  // Of each, counting one copy.
  uint32_t warmup_seconds = 10;
  uint32_t seconds = 20;
  // A shard with less uploads smaller segments than a real one, which has 2 MiB (journal/2750).
  uint64_t host_nvm = 64 * kMiB;
  uint64_t storm_nvm = 256 * kMiB;  // A storming host has at least this.
  uint64_t pool_node_nvm = 0;       // Zero: so much that hosts need not refill their segments.
  std::optional<uint32_t> kill_at_second;  // Of the last pool node, from the warm-up's start.
  uint32_t pool_cores = 0;
  uint32_t generators = 0;  // Processes that run the hosts. Zero: one for each core, at most.
  std::filesystem::path directory;
  bool keep_data = false;

  uint32_t hosts_and_senders() const { return hosts + senders; }
  bool storms(uint32_t host) const { return storm && host < divide_up(hosts, 4); }
};

Result<> check(const FleetOptions& options);

// One host's VMs, which are all alike.
struct HostShape {
  static constexpr uint64_t kPackedPageBytes = kPageSize / 2;

  HostShape(const FleetOptions& options, uint32_t host);
  uint32_t vm_pages() const { return storm.end(); }

  uint32_t vms = 0;
  uint64_t nvm_bytes = 0;
  double overbook = 0;
  PageRange cold;   // More than local NVM holds. Those that are in the pool are read and changed.
  PageRange hot;    // For a swap disk's other writes. They stay local, so they are nearly empty.
  PageRange storm;  // A ring, of which half is stored at any time.
};

// Each pool node has what it needs to admit every VM and have room for its garbage, unless the
// options give its size. It uses direct I/O, as on a real device.
ClusterPlan pool_plan(const FleetOptions& options);

}  // namespace tierswap
