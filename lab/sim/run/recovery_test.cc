// A host has lost its disk, and takes its pool pages back. The model checks every answer, as it
// does under random faults.
#include <gtest/gtest.h>

#include "sim/faults/faults.h"
#include "sim/health.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

// The host dies with catalogs on their way, and each recovery misses another node.
TEST(Recovery, ASecondLossDoesNotReturnWhatTheFirstRecoveryDidNotSee) {
  for (uint64_t seed = 0; seed < 9; ++seed) {
    Script script(seed);
    script.vm().behavior.activity = Activity::work;
    for (uint64_t i = 0; i < 40 + seed; ++i) script.world.run(script.host.next_output(1s));
    script.vm().behavior.activity = Activity::rest;
    script.node(seed).kill();
    script.replace_disk(script.host);
    ASSERT_TRUE(script.host_comes_back());
    const auto lost = script.pages_where(&PageLocation::is_lost);
    EXPECT_GT(script.write_all({lost.begin(), lost.begin() + 100}), 0);

    script.node(seed).start();
    script.node(seed + 1 + seed / 3 % 2).kill();
    script.replace_disk(script.host);
    ASSERT_TRUE(script.host_comes_back());
    script.heal_and_read();
  }
}

TEST(Recovery, ARecoveryThatIsInterruptedAnywhereStartsOver) {
  Script script;
  const size_t in_pool = script.pages_where(&PageLocation::in_pool).size();
  script.replace_disk(script.host);
  for (int outputs = 1; !script.host.serving(); outputs += 1 + outputs / 16) {
    outputs % 2 == 0 ? script.host.kill() : script.host.lose_power();
    script.host.start();
    for (int i = 0; i < outputs; ++i) script.world.run(script.host.next_output(100ms));
  }
  EXPECT_EQ(script.pages_where(&PageLocation::in_pool).size(), in_pool);
  script.heal_and_read();
}

TEST(Recovery, ReadsOfManyLostPagesShareTheirCallsToEtcd) {
  Script script;
  const std::vector<PageNo> in_pool = script.pages_where(&PageLocation::in_pool);
  ASSERT_GT(in_pool.size(), 100);
  for (size_t i = 0; i < 3; ++i) script.replace_disk(script.node(i));
  script.heal();
  const auto read = [](SwapSpace& space, PageNo page) -> Task<> {
    EXPECT_TRUE(failed_with(co_await space.swap_in(page, Need::read), Code::lost));
  };
  script.world.etcd.latency = 50ms;
  const uint64_t calls_before = script.world.etcd.calls;
  Scope reads;
  for (const PageNo page : in_pool) reads.spawn(read(*script.vm().space(), page));
  ASSERT_TRUE(script.world.run_until([&] { return reads.size() == 0; }, 30s));
  EXPECT_LT(script.world.etcd.calls - calls_before, in_pool.size() / 4);
}

TEST(Recovery, PagesThatCannotBeProvedCurrentStayUntilAnOperatorDiscardsThem) {
  Script script;
  script.host.kill();
  script.node(0).kill();
  script.world.etcd.begin_era(EraCause::cold_start);
  script.replace_disk(script.node(1));
  script.replace_disk(script.node(0));
  script.replace_disk(script.host);
  const uint64_t held = script.node(2).status().used_bytes();
  ASSERT_GT(held, 0);
  EXPECT_FALSE(script.host_comes_back());
  EXPECT_EQ(script.host.remedy(), pb::DISCARD_PAGES);
  uint64_t held_now = 0;
  for (size_t i = 0; i < 3; ++i) held_now += script.node(i).status().used_bytes();
  EXPECT_GE(held_now, 2 * held);
  EXPECT_FALSE(script.host.shard().override_start(pb::TRUST_DISK));
  EXPECT_TRUE(script.host.discard_pages());
  ASSERT_TRUE(script.host_comes_back());
  EXPECT_TRUE(script.pages_where(&PageLocation::in_pool).empty());
  script.heal_and_read();
}

TEST(Recovery, TwoLostPoolDisksCostOnlyThePagesThatBothHeld) {
  for (size_t first = 0; first < 3; ++first) {
    for (const bool drains : {false, true}) {
      Script script;
      script.host.kill();
      script.node(first).kill();
      script.replace_disk(script.node(first + 1));
      script.replace_disk(script.node(first));
      if (drains) {
        script.cluster.add_pool_node().start();
        script.world.run(order_drain(script.cluster, script.node(first)));
        script.world.run_for(30s);
      }
      script.replace_disk(script.host);
      ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
      script.heal_and_read();
    }
  }
}

TEST(Recovery, ADrainDoesNotHideThatThreeNodesLostTheirDisksTogether) {
  for (size_t first = 0; first < 3; ++first) {
    Script script;
    const Image old = script.node(first + 2).computer().disk.durable();
    ASSERT_TRUE(script.free(script.pages_where(&PageLocation::in_pool).front()));
    script.host.lose_power();
    script.world.run_for(2s);
    script.replace_disk(script.node(first));
    script.replace_disk(script.node(first + 1));
    script.replace_disk(script.node(first + 2), old);
    script.cluster.add_pool_node().start();
    script.world.run(order_drain(script.cluster, script.node(first)));
    script.world.run_for(30s);

    script.replace_disk(script.host);
    EXPECT_FALSE(script.host_comes_back());
    ASSERT_TRUE(script.host.discard_pages());
    script.heal_and_read();
  }
}

TEST(Recovery, ARecoveryWaitsForSegmentsThatNoNodeCanReadJustNow) {
  Script script;
  const size_t in_pool = script.pages_where(&PageLocation::in_pool).size();
  for (size_t i = 0; i < 3; ++i) script.node(i).computer().disk.reads_fail = true;
  script.replace_disk(script.host);
  EXPECT_TRUE(
      script.world.run_until([&] { return script.host.remedy() == pb::DISCARD_PAGES; }, 120s))
      << script.host.waiting_for();
  for (size_t i = 0; i < 3; ++i) script.node(i).computer().disk.reads_fail = false;
  script.heal_and_read();
  EXPECT_EQ(script.pages_where(&PageLocation::in_pool).size(), in_pool);
}

TEST(Recovery, ADeletedSegmentOnAReturningDiskStaysDead) {
  for (size_t i = 0; i < 3; ++i) {
    Script script;
    const Image old = script.node(i).computer().disk.durable();
    for (const PageNo page : script.pages_where(&PageLocation::in_pool))
      ASSERT_TRUE(script.free(page));
    script.world.run_for(2s);
    script.replace_disk(script.node(i), old);
    script.replace_disk(script.host);
    script.heal_and_read();
    EXPECT_EQ(script.node(i).status().used_bytes(), 0);
  }
}

TEST(Recovery, ANodeThatIsCatchingUpCountsAsSilent) {
  for (size_t i = 0; i < 3; ++i) {
    Script script;
    script.node(i + 1).kill();
    script.replace_disk(script.node(i));
    script.replace_disk(script.host);
    EXPECT_FALSE(script.host_comes_back());
    script.heal_and_read();
  }
}

// The lower quota reaches the registry, though the operator is told that it did not.
TEST(Recovery, ALowerQuotaThatWasRefusedLeavesNoVmBeyondIt) {
  Script script;
  const size_t in_pool = script.pages_where(&PageLocation::in_pool).size();
  pb::VmSpec lowered = script.vm().space()->spec();
  lowered.set_quota_bytes(in_pool / 2 * kPageSize);
  script.vm().model.min_quota = in_pool / 2;
  script.host.kill();
  ASSERT_TRUE(script.world.run(script.cluster.registry.put_vm(lowered)));
  script.replace_disk(script.host);
  script.heal_and_read();
  EXPECT_EQ(script.pages_where(&PageLocation::in_pool).size(), in_pool);
  audit_bounds(script.cluster);
}

// The segments read right again before the host acts on the order.
TEST(Recovery, AnOrderToDiscardDamagedSegmentsIsNotSpentOnAForgottenVm) {
  Script script;
  script.lose_manifest();
  const Etcd::Keys later_backup = script.world.etcd.keys;
  script.world.etcd.keys.erase("vms/" + script.vm().model.spec.name());
  for (size_t i = 0; i < 3; ++i) script.node(i).computer().disk.reads_fail = true;
  script.replace_disk(script.host);
  ASSERT_TRUE(script.world.run_until(
      [&] { return script.host.waiting_for().contains("damaged segments"); }, 120s));
  ASSERT_TRUE(script.host.shard().override_start(pb::DISCARD_PAGES));
  for (size_t i = 0; i < 3; ++i) script.node(i).computer().disk.reads_fail = false;

  EXPECT_FALSE(script.host_comes_back());
  EXPECT_TRUE(script.host.waiting_for().contains("etcd does not list"));
  script.host.kill();
  script.world.etcd.keys["vms/" + script.vm().model.spec.name()] =
      later_backup.at("vms/" + script.vm().model.spec.name());
  script.heal_and_read();
}

// The host has gone on to another wait between the operator's look and the order.
TEST(Recovery, AnOrderIsRefusedUnlessItsCostIsTheOneOnOffer) {
  Script script;
  script.lose_manifest();
  script.world.etcd.keys.erase("vms/" + script.vm().model.spec.name());
  for (size_t i = 0; i < 3; ++i) script.node(i).computer().disk.reads_fail = true;
  script.replace_disk(script.host);
  const auto waits_for = [&](const char* words) {
    return script.world.run_until([&] { return script.host.waiting_for().contains(words); }, 120s);
  };
  ASSERT_TRUE(waits_for("damaged segments"));
  const std::string seen = script.host.shard().status().cost_of_remedy();
  for (size_t i = 0; i < 3; ++i) script.node(i).computer().disk.reads_fail = false;
  ASSERT_TRUE(waits_for("etcd does not list"));
  EXPECT_FALSE(script.host.shard().override_start(pb::DISCARD_PAGES, seen));
  EXPECT_FALSE(script.host_comes_back());
}

}  // namespace
}  // namespace tierswap::sim
