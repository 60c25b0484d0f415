#include "admin/health.h"

#include <gmock/gmock.h>

#include "base/limits.h"
#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class HealthTest : public testing::Test {
 protected:
  HealthTest() {
    shard.set_serving(true);
    shard.add_reachable_pool_nodes(0);
    node.set_caught_up(true);
  }

  std::vector<std::string> codes() const {
    std::vector<std::string> codes;
    for (const Problem& problem : find_problems(view)) codes.push_back(problem.code);
    return codes;
  }
  bool healthy() const { return is_healthy(find_problems(view)); }

  ClusterView view;
  pb::ShardStatus& shard = *view.hosts[0]->mutable_shard();
  pb::PoolNodeStatus& node = *view.pool_nodes[0];
};

TEST_F(HealthTest, AHostThatCannotCountReferencesSaysSo) {
  pb::PinSearchStatus& search = *view.hosts[0]->mutable_pin_search();
  for (const auto& [way, code] : {std::pair(pb::PinSearchStatus::MOVING, "SLOW_EVICTIONS"),
                                  std::pair(pb::PinSearchStatus::WAIVED, "PINS_IGNORED"),
                                  std::pair(pb::PinSearchStatus::NONE, "NO_PAGING")}) {
    search.set_way(way);
    EXPECT_THAT(codes(), ElementsAre(code));
    EXPECT_TRUE(healthy());
  }
  shard.add_vms()->set_resident_limit_bytes(kMiB);
  EXPECT_FALSE(healthy());
  EXPECT_THAT(not_ready(view), IsEmpty());
}

TEST_F(HealthTest, OldErrorsAreNoProblem) {
  shard.set_refused(5);
  shard.set_lost_reads(5);
  shard.set_corrupt_reads(5);
  shard.set_pingpong_bytes(kGiB);
  shard.add_vms()->set_wait_ns(Duration(1h).count());
  node.set_corrupt_segments(5);
  EXPECT_THAT(codes(), IsEmpty());
}

TEST_F(HealthTest, ADrainingNodeNeitherMakesThePoolUnreachableNorHidesThatItIs) {
  pb::PoolNodeStatus& draining = *view.pool_nodes[1] = node;
  shard.add_reachable_pool_nodes(1);
  EXPECT_THAT(codes(), IsEmpty());
  draining.set_state(pb::PoolMember::DRAINING);
  EXPECT_THAT(codes(), ElementsAre("DRAINING"));
  shard.clear_reachable_pool_nodes();
  shard.add_reachable_pool_nodes(1);
  EXPECT_THAT(codes(), ElementsAre("DRAINING", "POOL_UNREACHABLE"));
}

TEST_F(HealthTest, AHostSaysWhyItsWritesWaitForAThirdRecord) {
  shard.set_lacks_third_record(true);
  EXPECT_THAT(codes(), ElementsAre("NO_THIRD_RECORD"));
  EXPECT_FALSE(healthy());
}

TEST_F(HealthTest, APeerThatIsDownIsReportedOnce) {
  view.pool_nodes[1] = fail(Code::unreachable, "no answer");
  node.add_awaited(1);
  EXPECT_THAT(codes(), ElementsAre("POOL_NODE_DOWN"));
}

TEST_F(HealthTest, APeerThatAnswersOnlyTheOperatorShows) {
  *view.pool_nodes[1] = node;
  shard.add_reachable_pool_nodes(1);
  node.add_awaited(1);
  ASSERT_THAT(codes(), ElementsAre("PEER_UNHEARD")) << "the wait does not show";
  EXPECT_TRUE(find_problems(view)[0].detail.contains("pool/1"));
  EXPECT_TRUE(healthy());
}

// Of these nodes only. Those that have been stopped are down.
std::vector<Problem> problems_of(const TestPool& pool) {
  ClusterView view;
  for (uint32_t n = 0; n < pool.nodes.size(); ++n) {
    view.pool_nodes[n] = fail(Code::unreachable, "no answer");
    if (pool.nodes[n].running) view.pool_nodes[n] = pool.status(n);
  }
  return find_problems(view);
}

TEST(HealthOfAPool, ARebootedNodeThatIsCutOffFromOnePeerShowsUntilItHasHeardIt) {
  TestPool pool{4};
  pool.world.run_for(1min);
  pool.nodes[0].computer.lose_power();
  pool.world.fabric.cut(pool.nodes[0].computer.port, pool.nodes[3].computer.port);
  pool.world.fabric.cut(pool.nodes[3].computer.port, pool.nodes[0].computer.port);
  pool.start(0);
  pool.world.run_for(10s);
  EXPECT_THAT(problems_of(pool), IsEmpty());
  pool.world.run_for(30s);
  const std::vector<Problem> problems = problems_of(pool);
  ASSERT_THAT(problems, ElementsAre(testing::Field(&Problem::code, "PEER_UNHEARD")));
  EXPECT_EQ(problems[0].node, "pool/0");
  EXPECT_TRUE(problems[0].detail.contains("pool/3"));
  pool.world.fabric.mend_all();
  EXPECT_TRUE(pool.world.run_until([&] { return problems_of(pool).empty(); }, 10s));
}

// Node 3 is dead, and has been replaced as a partner. Then node 0 loses its disk.
struct BesideADeadNode : TestPool {
  explicit BesideADeadNode(bool one_joins) : TestPool(4) {
    kill(3);
    world.run_for(30s);
    if (one_joins) add_node();
    world.run_for(30s);
    replace_disk(0);
    start(0);
    world.run_for(30s);
  }
};

TEST(EmptiedNodeBesideADeadOne, CatchesUp) {
  EXPECT_TRUE(BesideADeadNode(/*one_joins=*/false).status(0).caught_up());
}

TEST(EmptiedNodeBesideADeadOne, AlsoIfANodeHasJoinedSince) {
  const pb::PoolNodeStatus status = BesideADeadNode(/*one_joins=*/true).status(0);
  EXPECT_TRUE(status.caught_up()) << "it waits for " << status.waiting_for();
}

TEST_F(HealthTest, AFailedPoolDiskIsCritical) {
  node.set_caught_up(false);
  node.set_disk_has_failed(true);
  EXPECT_THAT(codes(), ElementsAre("POOL_DISK_FAILED"));
  EXPECT_FALSE(healthy());
}

TEST_F(HealthTest, ADrainSaysWhatItWaitsFor) {
  node.set_state(pb::PoolMember::DRAINING);
  node.set_waiting_for("2 segments to become readable");
  EXPECT_THAT(find_problems(view).at(0).detail, testing::HasSubstr(node.waiting_for()));
}

TEST_F(HealthTest, RecentErrorsAreOnlyWarnings) {
  shard.mutable_recent()->set_refused(1);
  shard.mutable_recent()->set_lost_reads(1);
  shard.mutable_recent()->set_pingpong_bytes(kGiB);
  shard.mutable_recent()->set_nvm_written_bytes(10 * kGiB);
  shard.add_vms()->set_recent_wait_ns((kStallWindow / 10).count());
  node.mutable_recent()->set_corruptions(1);
  EXPECT_THAT(codes(), ElementsAre("CORRUPTION", "PAGES_LOST", "REFUSALS", "STALLING", "WEAR"));
  EXPECT_TRUE(healthy());
}

TEST_F(HealthTest, BlockedGuestsAreUnhealthyAndNameWhatTheyLack) {
  shard.add_vms()->set_shortage(pb::ROOM);
  EXPECT_THAT(codes(), ElementsAre("OUT_OF_ROOM"));
  EXPECT_FALSE(healthy());
  shard.add_vms()->set_shortage(pb::QUOTA);
  shard.add_vms()->set_shortage(pb::POOL_ACCESS);
  EXPECT_THAT(codes(), ElementsAre("OUT_OF_QUOTA", "OUT_OF_ROOM", "WAITING_FOR_POOL"));
}

TEST_F(HealthTest, AFullHostWhoseReadsFailIsToldToCheckItsDisk) {
  shard.add_vms()->set_shortage(pb::ROOM);
  shard.mutable_recent()->set_corruptions(1);
  EXPECT_THAT(codes(), ElementsAre("OUT_OF_ROOM", "CORRUPTION"));
  EXPECT_THAT(find_problems(view)[0].advice, testing::HasSubstr("Check the host's disk"));
}

TEST_F(HealthTest, StalledGuestsAreUnhealthyAndNameWhatIsShort) {
  shard.add_vms()->set_stall_cause(pb::POOL_SPEED);
  EXPECT_THAT(codes(), ElementsAre("STALLED"));
  EXPECT_THAT(find_problems(view)[0].detail, testing::HasSubstr("short of pool speed"));
  EXPECT_FALSE(healthy());
  EXPECT_THAT(not_ready(view), IsEmpty());
}

TEST_F(HealthTest, EachThrashingGuestIsNamedAndLeavesTheClusterHealthy) {
  for (const auto& [name, cause] : {std::pair{"one", pb::MEMORY}, {"two", pb::LOCAL_NVM}}) {
    pb::VmStatus& vm = *shard.add_vms();
    vm.mutable_spec()->set_name(name);
    vm.set_stall_cause(cause);
  }
  EXPECT_THAT(codes(), ElementsAre("THRASHING", "THRASHING"));
  EXPECT_THAT(find_problems(view)[0].detail, testing::StartsWith("one "));
  EXPECT_THAT(find_problems(view)[1].detail, testing::MatchesRegex("two .* are in the pool"));
  EXPECT_TRUE(healthy());
}

TEST_F(HealthTest, APoolNodeIsNotReadyUntilItHasHeardItsPeers) {
  node.set_has_just_started(true);
  node.add_awaited(1);
  EXPECT_TRUE(healthy());
  EXPECT_THAT(not_ready(view), ElementsAre("pool/0"));
}

TEST_F(HealthTest, AHostIsFullWhenItsPagesHaveNoRoomThoughItsNvmHasSome) {
  shard.mutable_local()->set_capacity_bytes(100 * kMiB);
  shard.mutable_local()->set_used_bytes(70 * kMiB);
  shard.set_local_room_bytes(60 * kMiB);
  shard.set_local_record_bytes(59 * kMiB);
  EXPECT_THAT(codes(), ElementsAre("HOST_FILLING"));
}

TEST_F(HealthTest, DamageShowsUntilItIsRepaired) {
  node.set_damaged_segments(1);
  EXPECT_THAT(codes(), ElementsAre("CORRUPTION"));
}

TEST_F(HealthTest, ANodeThatIsDownOrCatchingUpIsUnhealthy) {
  node.set_caught_up(false);
  EXPECT_FALSE(healthy());
  node.set_caught_up(true);
  shard.set_serving(false);
  EXPECT_FALSE(healthy());
  shard.set_serving(true);
  view.etcd_members[0] = fail(Code::unreachable, "no answer");
  EXPECT_FALSE(healthy());
}

}  // namespace
}  // namespace tierswap
