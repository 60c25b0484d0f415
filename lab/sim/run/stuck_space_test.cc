// Pool space that a drain or a removal should give back. Each is a known bug.
#include "sim/faults/faults.h"
#include "sim/health.h"
#include "sim/run/test_known_bug.h"
#include "sim/run/test_swap_disks.h"

namespace tierswap::sim {
namespace {

TEST(StuckSpace, ADrainOfAFullPoolEndsOnceALikeNodeHasJoined) {
  expect_known_bug("K24", "the drain does not end", [] {
    with_many_seeds([](uint64_t seed) {
      SwapDisks run({.hosts = 2, .pool_nvm_bytes = 1536 * kKiB, .overbook = 3}, seed);
      for (Tenant* disk : {&run.add(run.host(0), 1000), &run.add(run.host(1), 1000)})
        ASSERT_FALSE(run.saves_all(*disk));
      run.cluster.add_pool_node().start();
      run.world.run(order_drain(run.cluster, run.node(0)));
      run.world.run_for(120s);
      EXPECT_EQ(run.node(0).status().state(), pb::PoolMember::LEFT) << "the drain does not end";
    });
  });
}

TEST(StuckSpace, TheLastVmsSegmentsGoAlthoughItsHostRebootsDuringTheRemoval) {
  SwapDisks run({});
  Host& host = run.host(0);
  Tenant& disk = run.add(host, 500);
  ASSERT_TRUE(run.saves_all(disk));
  disk.space()->record_as_memory();
  run.world.run_for(2s);
  const auto last_change = [&] { return host.computer().rollback_marker.counter->last_change(); };
  const CommitCounter before = last_change();
  host.order_removal(disk.model.spec.name());
  ASSERT_TRUE(run.world.run_until([&] { return last_change() > before; }));
  host.lose_power();
  ++host.kernel_boots;
  host.start();
  run.world.run_for(180s);
  ASSERT_TRUE(host.serving() && host.shard().status().vms().empty());
  EXPECT_EQ(leftover_data(run.cluster), "") << "dead segments stay";
}

}  // namespace
}  // namespace tierswap::sim
