// A host's figure of the pages that no running pool node has, on which `pool rm` relies.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

// Pool node 0 is down, and the others have disks from before some refills.
struct MissedRefills : Script {
  explicit MissedRefills(uint64_t seed) : Script(seed, 4) {
    const std::array old_disks{node(1).computer().disk.durable(),
                               node(2).computer().disk.durable()};
    const std::vector<PageNo> unwritten = pages_where(&PageLocation::is_zero);
    std::map<SegmentHandle, std::vector<PageNo>> segments;
    for (const PageNo page : pages_where(&PageLocation::in_pool))
      segments[place_of(page).segment()].push_back(page);
    // The tiers are full, so each new page makes another go into a gap.
    for (size_t i = 0; const auto& [segment, pages] : segments) {
      if (pages.size() < 2) continue;
      EXPECT_TRUE(free(pages.front()));
      std::ignore = world.run(write(unwritten.at(i++)));
    }
    note_pages_settled_in_pool();
    int refilled = 0;
    for (const PageNo page : pages_where(&PageLocation::in_pool)) {
      const std::vector<PageNo>& former = segments[place_of(page).segment()];
      if (std::ranges::count(former, page) > 0) continue;
      missed_bytes += place_of(page).length();
      if (!former.empty()) ++refilled;
    }
    EXPECT_GT(refilled, 0);

    for (PoolServer* server : cluster.pool()) server->lose_power();
    replace_disk(node(1), old_disks[0]);
    replace_disk(node(2), old_disks[1]);
  }

  PageLocation place_of(PageNo page) { return host.shard().location_of(vm().model.id(), page); }

  uint64_t missed_bytes = 0;
};

TEST(OutdatedInventory, ACopyThatHasMissedARefillDoesNotHideItsPages) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    MissedRefills script(seed);
    script.world.run_for(20s);
    const uint64_t said = script.host.shard().status().unreachable_pool_bytes();
    EXPECT_GE(said, script.missed_bytes) << "more pages would be lost than the host says";
    script.node(0).start();
    script.world.run_for(60s);
    EXPECT_LT(script.host.shard().status().unreachable_pool_bytes(), said);
  }
}

TEST(OutdatedInventory, AHostCannotTellFromAListWithoutGenerations) {
  Script script;
  script.node(0).computer().port.tamper = [](bool is_reply, Bytes& message) {
    pb::Reply reply;
    if (!is_reply || !reply.ParseFromString(message) || !reply.has_segments()) return;
    reply.mutable_segments()->clear_generations();
    message = reply.SerializeAsString();
  };
  script.world.run_for(60s);
  EXPECT_GE(script.host.shard().status().inventory_age_ms(), 60'000);
}

}  // namespace
}  // namespace tierswap::sim
