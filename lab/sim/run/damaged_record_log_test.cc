// A bad block in a witness's record log, where no batch has ever lain.
#include <gtest/gtest.h>

#include "pool/store/segment_store.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

TEST(UnusedBlockOfARecordLog, CostsNoOrderBesideOneLostWitness) {
  spdlog::set_level(spdlog::level::critical);
  Simulation run(1, {.pool_nvm_bytes = 64 * kMiB});
  for (Node* node : run.cluster.nodes()) node->start();
  run.heal();
  for (Node* node : run.cluster.nodes()) node->lose_power();

  const std::vector<PoolServer*> pool = run.cluster.pool();
  Disk& disk = pool[0]->computer().disk;
  const auto state = state_on(disk.durable(), disk.size(), pool[0]->options());
  const auto& ring = state->record_log().extents();
  const Extents extents(disk.size(), pool_extent_bytes(disk.size()));
  const uint64_t middle = ring.size() * extents.bytes() / 2;
  disk.spoil(block_of(extents.offset_of(ExtentId{ring[middle / extents.bytes()]}) +
                      middle % extents.bytes()),
             kBlockSize, Damage::unreadable);
  pool[1]->computer().disk.restore({});

  for (Node* node : run.cluster.nodes()) node->start();
  const Host& host = run.cluster.hosts.front();
  EXPECT_TRUE(run.world.run_until([&] { return host.serving(); }, 60s)) << host.waiting_for();
}

}  // namespace
}  // namespace tierswap::sim
