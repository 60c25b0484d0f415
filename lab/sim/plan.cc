#include "sim/plan.h"

#include <fmt/format.h>

namespace tierswap::sim {

Plan Plan::draw(Random& random) {
  Plan plan;
  plan.hosts = random.one_of({1, 1, 1, 2});
  plan.pool_nodes = random.one_of({2, 3, 3, 3, 4, 4, 5});
  plan.dram_bytes = random.one_of({0, 16, 64, 256}) * kKiB;
  plan.host_nvm_bytes = random.between(16, 24) * 64 * kKiB;
  plan.pool_nvm_bytes = random.between(24, 32) * 64 * kKiB;
  if (random.chance(0.004)) {  // Dear, but only here do extents hold many pages.
    plan.host_nvm_bytes *= 12;
    plan.pool_nvm_bytes *= 2;
  }
  plan.policy = random.one_of({"naive", "heat", "heat"});
  plan.overbook = random.one_of({1, 1, 1, 2, 3});
  plan.first_host_overbooks = plan.hosts == 1 || random.chance(0.5);
  plan.promotion_bytes_per_second = random.spread(64 * kKiB, 64 * kMiB);
  plan.repair_after = random.spread(200ms, 10s);
  plan.scrub_interval = random.one_of({2s, 60s, 60s});

  plan.vms_per_host = random.between(1, 3);
  // A memory guest cannot go on without room, so only disks are overbooked.
  plan.memory_guests = plan.overbook > 1 ? 0 : random.one_of({0.0, 0.5, 0.5, 1.0});
  plan.thin_disks = random.one_of({0.0, 0.0, 0.5});
  plan.behavior.dense = random.one_of({0.3, 0.8, 1.0});
  plan.behavior.fullness = random.one_of({0.7, 0.95, 1.0});
  plan.behavior.writes = random.one_of({0.2, 0.5, 0.8});
  plan.behavior.pause = random.spread(20ms, 80ms) * plan.vms_per_host * plan.hosts;
  plan.first_host_needs_little = plan.hosts > 1 && random.chance(0.4);

  plan.fault_rounds = random.between(1, 3);
  plan.fault_round_time = random.spread(2s, 6s) / plan.fault_rounds;
  plan.fault_gap = random.spread(50ms, 1s);
  plan.sharing = random.one_of({Sharing::none, Sharing::dram_tier, Sharing::all, Sharing::machine});
  plan.catalog_part_segments = random.one_of({1U, 2U, 5U, kSegmentsPerCatalogPart});
  plan.new_boot_ids = random.one_of({0.2, 0.8, 1.0});
  return plan;
}

std::string Plan::describe() const {
  return fmt::format(
      "{} hosts with {} KiB DRAM and {} KiB NVM, {} pool nodes of {} KiB, policy {}, "
      "overbook {}, "
      "{} rounds of faults of {:.1f} s",
      hosts, dram_bytes / kKiB, host_nvm_bytes / kKiB, pool_nodes, pool_nvm_bytes / kKiB, policy,
      overbook, fault_rounds, seconds(fault_round_time));
}

}  // namespace tierswap::sim
