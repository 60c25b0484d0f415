#include "advice/advice.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/limits.h"

namespace tierswap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Sizes are in GiB. Each guest is entitled to what it holds.
struct AdviceTest : testing::Test {
  pb::HostStatus& add_host(uint64_t capacity) {
    pb::HostStatus& host = *hosts[hosts.size()];
    host.set_room_bytes(1000 * kGiB);
    host.mutable_shard()->set_serving(true);
    host.mutable_shard()->mutable_memory()->set_capacity_bytes(capacity * kGiB);
    host.mutable_shard()->mutable_memory()->set_stall_target(0.01);
    return host;
  }

  void add_guest(const char* name, uint64_t held, uint64_t working_set, uint64_t minimum = 1) {
    pb::ShardStatus& shard = *hosts.rbegin()->second->mutable_shard();
    pb::VmStatus& vm = *shard.add_vms();
    vm.mutable_spec()->set_name(name);
    vm.mutable_spec()->set_size_bytes(16 * kGiB);
    vm.mutable_spec()->set_quota_bytes(16 * kGiB);
    vm.set_in_use(true);
    vm.set_recent_wait_ns(working_set > held ? Duration(10s).count() : 0);
    vm.set_resident_limit_bytes(held * kGiB);
    vm.mutable_memory()->set_held_bytes(held * kGiB);
    vm.mutable_memory()->set_working_set_bytes(working_set * kGiB);
    vm.mutable_memory()->set_minimum_bytes(minimum * kGiB);
    pb::MemoryBudgetStatus& memory = *shard.mutable_memory();
    memory.set_entitled_bytes(memory.entitled_bytes() + held * kGiB);
    memory.set_promised_bytes(memory.promised_bytes() + minimum * kGiB);
  }

  std::vector<std::string> steps() {
    HostStatuses loads;
    for (const auto& [id, host] : hosts) loads[id] = host ? load_in(*host) : host;
    advice = advise(loads);
    std::vector<std::string> lines;
    for (const Advice::Step& step : advice.steps)
      lines.push_back(fmt::format("{} to {} with {}: {}", step.vm, step.to,
                                  step.resident_bytes / kGiB, step.reason));
    return lines;
  }

  HostStatuses hosts;
  Advice advice;
};

TEST_F(AdviceTest, HeadroomCountsNeitherLoansNorCache) {
  pb::ShardStatus& shard = *add_host(100).mutable_shard();
  add_guest("a", 10, 10);
  shard.mutable_dram()->set_capacity_bytes(16 * kGiB);
  shard.mutable_memory()->set_entitled_bytes(26 * kGiB);
  shard.mutable_memory()->set_budget_bytes(32 * kGiB);
  shard.mutable_memory()->set_spare_bytes(2 * kGiB);  // Of its loan of 6.
  EXPECT_TRUE(steps().empty());
  EXPECT_EQ(advice.hosts[0].headroom_bytes, 90 * kGiB);
  shard.mutable_memory()->set_spare_bytes(9 * kGiB);
  EXPECT_TRUE(steps().empty());
  EXPECT_EQ(advice.hosts[0].headroom_bytes, 93 * kGiB);
}

TEST_F(AdviceTest, IdleMemoryIsNotNeededWhileNoGuestStalls) {
  add_host(100);
  add_guest("mostly idle", 48, 16);
  add_guest("at its minimum", 10, 1, 5);
  EXPECT_THAT(steps(), IsEmpty());
  EXPECT_EQ(advice.hosts[0].needed_bytes, (17 + 5) * kGiB);
}

TEST_F(AdviceTest, AFullHostThatDoesNotStallIsLeftAlone) {
  add_host(20);
  add_guest("a", 10, 10);
  add_guest("b", 10, 10);
  add_host(100);
  EXPECT_THAT(steps(), IsEmpty());
  EXPECT_EQ(advice.hosts[0].headroom_bytes, 0);
  EXPECT_EQ(advice.hosts[1].headroom_bytes, 100 * kGiB);
}

TEST_F(AdviceTest, AGuestGetsItsOwnHostsFreeMemoryBeforeAnyMoves) {
  add_host(40);
  add_guest("busy", 10, 16);
  add_host(100);
  EXPECT_THAT(steps(), ElementsAre("busy to 0 with 16: stalling"));
}

TEST_F(AdviceTest, AMaximumRisesOnlyWithAnEntitlementThatWouldExceedIt) {
  pb::HostStatus& host = add_host(40);
  add_guest("busy", 10, 12);
  for (const uint64_t maximum : {10, 16}) {
    host.mutable_shard()->mutable_vms(0)->mutable_memory()->set_maximum_bytes(maximum * kGiB);
    ASSERT_THAT(steps(), ElementsAre("busy to 0 with 12: stalling"));
    EXPECT_EQ(advice.steps[0].maximum_bytes, maximum == 10 ? advice.steps[0].resident_bytes : 0);
    EXPECT_EQ(advice.steps[0].vm_there, "busy");
  }
}

TEST_F(AdviceTest, AMoveSaysWhatTheVmIsCalledAfterwards) {
  add_host(30).set_draining(true);
  add_guest("web@0", 8, 8);
  add_guest("own", 4, 4);
  add_host(40);
  ASSERT_THAT(steps(), ElementsAre("web@0 to 1 with 0: draining", "own to 1 with 0: draining"));
  EXPECT_EQ(advice.steps[0].vm_there, "web@1");
  EXPECT_EQ(advice.steps[1].vm_there, "");
}

TEST_F(AdviceTest, MovesTheSmallestGuestThatEndsTheShortage) {
  add_host(30);
  add_guest("tiny", 2, 2);
  add_guest("small", 8, 8);
  add_guest("large", 10, 10);
  add_guest("busy", 10, 16);
  add_host(10);
  add_host(20);
  EXPECT_THAT(steps(), ElementsAre("small to 2 with 0: stalling", "busy to 0 with 16: stalling"));
  EXPECT_THAT(advice.unrelieved, IsEmpty());
}

TEST_F(AdviceTest, SendsNoGuestToAHostThatCouldNotServeIt) {
  add_host(8);
  add_guest("a", 10, 10, 10);
  add_host(9);
  add_host(100).set_draining(true);
  add_host(100).mutable_shard()->set_disk_fault("fails many reads");
  add_host(100).mutable_shard()->set_serving(false);
  add_host(100).set_room_bytes(kGiB);
  hosts[6] = fail(Code::unreachable);
  EXPECT_THAT(steps(), IsEmpty());
  EXPECT_THAT(advice.unrelieved, ElementsAre(0));
  add_host(10);
  EXPECT_THAT(steps(), ElementsAre("a to 7 with 0: overpromised"));
}

TEST_F(AdviceTest, EmptiesADrainingHostAsFarAsTheOthersHaveHeadroom) {
  add_host(30).set_draining(true);
  add_guest("a", 4, 4);
  add_guest("b", 8, 8);
  add_guest("c", 10, 10);
  add_host(12);
  add_host(9);
  EXPECT_THAT(steps(), ElementsAre("c to 1 with 0: draining", "b to 2 with 0: draining"));
  EXPECT_THAT(advice.unrelieved, ElementsAre(0));
}

TEST_F(AdviceTest, AGuestMovesWithItsDimmsOrNotAtAll) {
  add_host(30).set_draining(true);
  add_guest("web.mem0@0", 4, 4);
  add_guest("web@0", 8, 8);
  add_host(9);
  add_host(9);
  EXPECT_THAT(steps(), IsEmpty());
  add_host(12);
  EXPECT_THAT(steps(), ElementsAre("web@0 to 3 with 0: draining"));
}

TEST_F(AdviceTest, ADimmThatStaysGetsItsOwnEntitlement) {
  add_host(40);
  add_guest("web@0", 8, 8);
  add_guest("web.mem0@0", 10, 16);
  EXPECT_THAT(steps(), ElementsAre("web.mem0@0 to 0 with 16: stalling"));
}

}  // namespace
}  // namespace tierswap
