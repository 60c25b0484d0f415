// A shard's part of its host's configuration.
#pragma once

#include <optional>
#include <string>

#include "base/hardware_id.h"
#include "base/ids.h"
#include "base/units.h"
#include "format/catalog_update.h"
#include "host/ledger/root.h"
#include "host/placement/policy.h"
#include "host/swap/memory_budget.h"

namespace tierswap {

struct ShardOptions {
  std::string cluster;  // The cluster's name, which marks its disks.
  OwnerId owner{};
  HostMachine host_machine;
  HardwareId hardware = HardwareId::unknown;
  bool looks_like_its_clones = false;  // See daemon/hardware.h.
  bool is_standalone = false;          // See host/config/standalone.h.
  Bytes secret;          // The host's; each VM's key is derived from it. It must outlive the disk.
  bool has_pool = true;  // If so, an empty list of pool members proves nothing.
  uint64_t dram_bytes = 0;
  Sharing sharing = Sharing::none;
  MachineReader machine_reader{};    // For Sharing::machine.
  uint64_t memory_cap_bytes = 0;     // At the start; see MemoryBudget::set_cap().
  uint64_t memory_budget_bytes = 0;  // What `on_memory_budget` was last told, by an earlier daemon.
  double stall_target = 0.01;        // The mean stall for which spare memory is estimated.
  uint64_t index_memory = 0;  // The most that VMs may be charged. Zero: a default; see capacity.h.
  uint64_t write_budget_bytes = 0;  // A day. Zero: none.
  std::string policy = kDefaultPolicy;
  double overbook = 1;  // Quotas may add up to this many times the space that backs them.
  uint64_t promotion_bytes_per_second = 4 * kMiB;
  uint32_t catalog_part_segments = kSegmentsPerCatalogPart;
  // The bytes a second that room is kept for, if not Kestrel's. It lets a small disk have a
  // reserve.
  std::optional<double> peak_storm_rate{};
};

}  // namespace tierswap
