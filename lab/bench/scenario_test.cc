#include "bench/scenario.h"

#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "bench/workload.h"
#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kScenario = R"(duration_s = 10
[cluster]
hosts = 2
pool_nodes = 3
host_dram = "1MiB"
host_nvm = 33554432
pool_node_nvm = "64MiB"
[[guests]]
trace = "t.csv"
contents = "random"
memory = "8MiB"
resident = "5MiB"
[[faults]]
at_s = 1.5
do = "cut"
target = "manager/*"
for_s = 2
)";

struct Scenarios : testing::Test {
  Result<Scenario> load_with(std::string_view from, std::string_view to,
                             const Variation& variation = {}) {
    std::string text(kScenario);
    std::ofstream(folder / "s.toml") << text.replace(text.find(from), from.size(), to);
    return load_scenario(folder / "s.toml", variation);
  }
  std::string error_with(std::string_view from, std::string_view to) {
    const auto loaded = load_with(from, to);
    return loaded ? "no error" : loaded.error().message;
  }

  ScratchFolder folder;
};

TEST_F(Scenarios, HaveDefaults) {
  const auto scenario = load_with("", "");
  ASSERT_TRUE(scenario) << scenario.error().message;
  EXPECT_EQ(scenario->cluster.nvm_read_latency, 10us);
  EXPECT_EQ(scenario->cluster.nvm_write_latency, 20us);
  EXPECT_THAT(scenario->groups[0].hosts, ElementsAre(0, 1));
  EXPECT_EQ(scenario->groups[0].trace, folder / "t.csv");
  EXPECT_EQ(scenario->groups[0].quota, 8 * kMiB);
  EXPECT_EQ(scenario->faults[0].at, 1500ms);
  EXPECT_THAT(scenario->faults[0].nodes, ElementsAre("pool/0", "pool/1", "pool/2"));
}

TEST_F(Scenarios, LendOnlyTheDramTierUnlessLimitsAreShared) {
  EXPECT_EQ(load_with("", "")->cluster.sharing, "dram-tier");
  EXPECT_EQ(load_with("", "", {.limits = "shared"})->cluster.sharing, "all");
}

// Each guest swaps out 6 MiB instead of 3, and its quota still has 1 MiB to spare.
TEST_F(Scenarios, KeepTheirTiersAsFullAtAnotherOvercommit) {
  const auto scenario = load_with("resident", "quota = \"4MiB\"\nresident", {.overcommit = 4});
  ASSERT_TRUE(scenario) << scenario.error().message;
  EXPECT_EQ(scenario->groups[0].resident, 2 * kMiB);
  EXPECT_EQ(scenario->groups[0].quota, 7 * kMiB);
  EXPECT_EQ(scenario->cluster.host_dram, 1 * kMiB);
  EXPECT_EQ(scenario->cluster.host_nvm, 64 * kMiB);
  EXPECT_EQ(scenario->cluster.pool_node_nvm, 128 * kMiB);
}

TEST_F(Scenarios, BypassThePageCacheAndAddNoLatencyOnTheBareDisk) {
  const ClusterPlan plan = load_with("", "", {.bare_disk = true})->cluster;
  EXPECT_TRUE(plan.nvm_direct);
  EXPECT_EQ(plan.nvm_read_latency + plan.nvm_write_latency, 0s);
}

TEST_F(Scenarios, RefuseOldDataThatCannotBeWrittenInTheWarmUp) {
  EXPECT_THAT(error_with("resident", "old_data = \"9MiB\"\nresident"), HasSubstr("old_data must"));
  EXPECT_THAT(error_with("resident", "old_data = \"1MiB\"\nstart_s = 1\nresident"),
              HasSubstr("must start within warmup_s"));
}

TEST_F(Scenarios, LetWarmGuestsEnterOnlyAPartOfTheirTrace) {
  std::ofstream(folder / "t.csv") << "time_us,op,page\n0,R,0\n100000000,R,1\n";
  const auto scenario = load_with(
      "resident", "per_host = 20\nwarm = true\nenter_after_s = 10\nenter_before_s = 30\nresident");
  ASSERT_TRUE(scenario) << scenario.error().message;
  const auto workload = Workload::load(*scenario);
  ASSERT_TRUE(workload) << workload.error().message;
  std::set<Duration> entries;
  for (const auto& guest : workload->guests()) entries.insert(guest.replay.enter_at);
  ASSERT_EQ(entries.size(), 40);
  EXPECT_GE(*entries.begin(), 10s);
  EXPECT_LE(*entries.rbegin(), 30s);
  EXPECT_THAT(error_with("resident", "enter_after_s = 2\nenter_before_s = 1\nresident"),
              HasSubstr("enter_after_s must"));
}

TEST_F(Scenarios, SayWhereAndWhatIsWrong) {
  EXPECT_THAT(error_with("hosts = 2", "hosts = "), HasSubstr("s.toml:3:"));
  EXPECT_THAT(error_with("contents", "content"), HasSubstr(":10: `content` is not a setting"));
  EXPECT_THAT(error_with("\"8MiB\"", "\"8 pages\""), HasSubstr(":11: `memory` must be a size"));
  EXPECT_THAT(error_with("trace = \"t.csv\"", ""), HasSubstr(":8: add `trace`"));
  EXPECT_THAT(error_with("5MiB", "9MiB"), HasSubstr("no more than memory"));
  EXPECT_THAT(error_with("[[guests]]", "[[guests]]\nhosts = [2]"), HasSubstr("from 0 to 1"));
  EXPECT_THAT(error_with("manager/*", "pool/3"), HasSubstr(":13: the cluster has no pool/3"));
  EXPECT_THAT(error_with("cut", "melt"), HasSubstr("do must be kill,"));
  EXPECT_THAT(error_with("= 10", "= 10\nwarmup_s = 10"), HasSubstr("duration_s must be longer"));
}

}  // namespace
}  // namespace tierswap
