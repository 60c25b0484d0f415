// The parameters of one simulation, drawn from its seed. Tiers are tiny, so that a few thousand
// requests fill them.
#pragma once

#include "format/catalog_update.h"
#include "host/swap/memory_budget.h"
#include "sim/guest_behavior.h"

namespace tierswap::sim {

struct Plan {
  static Plan draw(Random& random);
  std::string describe() const;

  uint32_t hosts = 1;
  uint32_t pool_nodes = 3;
  uint64_t dram_bytes = 64 * kKiB;
  uint64_t host_nvm_bytes = kMiB;
  uint64_t pool_nvm_bytes = 2 * kMiB;
  std::string policy = "naive";
  Sharing sharing = Sharing::none;
  double overbook = 1;               // Above 1 the pool can run out.
  bool first_host_overbooks = true;  // Otherwise only the others do.
  uint64_t promotion_bytes_per_second = 4 * kMiB;
  uint64_t write_budget_bytes = 0;
  Duration repair_after = 10s;
  Duration scrub_interval = 60s;
  uint32_t catalog_part_segments = kSegmentsPerCatalogPart;

  uint32_t vms_per_host = 1;
  double memory_guests = 0;  // Their share of the VMs.
  double thin_disks = 0;     // Their share of the others.
  GuestBehavior behavior;
  bool first_host_needs_little = false;  // Its guests leave most of their quotas unused.

  uint32_t fault_rounds = 1;
  Duration fault_round_time = 2s;
  Duration fault_gap = 500ms;
  double new_boot_ids = 0;  // See Host::share_of_new_boot_ids.
};

}  // namespace tierswap::sim
