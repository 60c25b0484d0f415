// What `pool rm` knows, and says, of the pages that a node would take with it.
#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>

#include "admin/removal.h"
#include "base/size.h"
#include "format/plain.h"
#include "rpc/server.h"
#include "sim/faults/faults.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct ForcedRemoval : testing::Test, Script {
  struct Copy {
    PoolServer* server;
    uint64_t offset;
  };

  std::vector<Copy> copies_of(PageNo page) {
    const Bytes header = Bytes(view_of(page)) + Bytes(view_of(vm().model.id()));
    std::vector<Copy> copies;
    for (PoolServer* server : cluster.pool()) {
      const Disk& disk = server->computer().disk;
      const uint64_t offset = disk.durable().read(0, disk.size()).find(header);
      if (offset != Bytes::npos) copies.push_back({server, offset});
    }
    return copies;
  }
  // Freed space has no third copy of it.
  PageNo page_with_two_copies() {
    const std::vector<PageNo> pages = pages_where(&PageLocation::in_pool);
    return *std::ranges::find_if(pages, [this](PageNo it) { return copies_of(it).size() == 2; });
  }
  Result<Removal::Report> remove(PoolServer& victim, bool force = true) {
    const RemovalOrder order{.id = std::to_underlying(victim.options().id), .force = force};
    return world.run(removal.remove_pool_node(order));
  }
  std::string refusal_for(PoolServer& victim, bool force = true) {
    const auto removed = remove(victim, force);
    EXPECT_TRUE(world.run(cluster.registry.roster())->retired.empty());
    return removed ? "" : removed.error().message;
  }

  Removal removal{cluster.admin.process, cluster.admin.port, cluster.admin.etcd};
};

TEST_F(ForcedRemoval, OfARunningNodeFirstMendsDamageThatNoScrubHasFound) {
  const PageNo page = page_with_two_copies();
  const std::vector<Copy> copies = copies_of(page);
  cluster.add_pool_node().start();
  copies[1].server->computer().disk.flip_bit(copies[1].offset + 100);
  copies[0].server->expect_retirement();
  ASSERT_TRUE(remove(*copies[0].server));
  copies[0].server->retire();
  EXPECT_TRUE(world.run(vm().space()->swap_in(page, Need::read)));
}

TEST_F(ForcedRemoval, OfARunningNodeIsRefusedWhileOnlyItCanReadAPage) {
  const std::vector<Copy> copies = copies_of(page_with_two_copies());
  host.kill();  // Or it would write the page anew.
  // No other node can take a copy.
  for (PoolServer* server : cluster.pool()) {
    if (server != copies[0].server && server != copies[1].server) server->kill();
  }
  Disk& worn = copies[1].server->computer().disk;
  worn.on_read = [&](uint64_t, uint64_t) { worn.misread(copies[1].offset, Disk::Misread::fails); };
  world.run_for(cluster.plan.repair_after + 5s);
  EXPECT_TRUE(refusal_for(*copies[0].server).contains("no other node can read a good copy"));
}

TEST_F(ForcedRemoval, OfARunningNodeSaysHowFarItIs) {
  std::ostringstream said;
  const auto usual = spdlog::get_level();
  spdlog::set_level(spdlog::level::info);
  auto& sinks = spdlog::default_logger()->sinks();
  sinks.push_back(std::make_shared<spdlog::sinks::ostream_sink_st>(said));
  // A single batch has no progress to report.
  PoolServer& victim = *std::ranges::max(cluster.pool(), {},
                                         [](PoolServer* it) { return it->status().used_bytes(); });
  victim.expect_retirement();
  EXPECT_TRUE(remove(victim));
  sinks.pop_back();
  spdlog::set_level(usual);
  EXPECT_TRUE(said.str().contains("reached the pages of host/0")) << said.str();
}

// A drain waits for such a page to read right, or to be freed.
TEST_F(ForcedRemoval, GivesUpAPageThatIsBadInBothCopiesOnlyOnceTheNodeIsStopped) {
  const PageNo lost = page_with_two_copies();
  const std::vector<Copy> copies = copies_of(lost);
  const std::vector<PageNo> pages = pages_where(&PageLocation::in_pool);
  cluster.add_pool_node().start();
  for (const Copy& copy : copies) {
    copy.server->computer().disk.flip_bit(copy.offset + 100);
    cluster.note_bad_sector(*copy.server);
  }
  world.run_for(80s);
  EXPECT_TRUE(refusal_for(*copies[0].server).contains("stop it to give those up"));
  copies[0].server->kill();
  copies[0].server->expect_retirement();
  ASSERT_TRUE(remove(*copies[0].server));
  copies[0].server->retire();
  for (const PageNo page : pages)
    EXPECT_EQ(world.run(vm().space()->swap_in(page, Need::read)).has_value(), page != lost) << page;
}

TEST_F(ForcedRemoval, OfANodeThatIsReplayingItsJournalIsRefused) {
  node(1).kill();
  node(0).kill();
  node(0).computer().disk.read_latency = 10s;
  node(0).start();
  world.run_for(1s);
  EXPECT_TRUE(refusal_for(node(0)).contains("pool/0 is starting"));
  EXPECT_EQ(node(0).status().waiting_for(), "its disk to be read");
}

// The simulator's hosts have no port for operators, so this gives the host one.
struct RiskOfADeadNode : ForcedRemoval {
  RiskOfADeadNode() {
    EXPECT_TRUE(port.listen("host"));
    const auto place = [](pb::HostRecord& record) { record.set_address("host"); };
    EXPECT_TRUE(world.run(cluster.registry.update_host(0, place)));
  }

  ~RiskOfADeadNode() override { front.kill(); }

  Task<pb::Reply> answer(std::string /*caller*/, pb::Request /*request*/) {
    pb::Reply reply;
    pb::ShardStatus& status = *reply.mutable_host_status()->mutable_shard() = host.shard().status();
    if (is_of_first_release) status.clear_inventory_age_ms();
    co_return reply;
  }

  uint64_t bytes_said_to_be_unreachable() { return host.shard().status().unreachable_pool_bytes(); }

  bool is_of_first_release = false;
  Computer front{world, "host/0"};
  Server port{front.process, front.port, std::bind_front(&RiskOfADeadNode::answer, this)};
};

TEST_F(RiskOfADeadNode, IsNotOverstatedJustAfterADrain) {
  PoolServer& dead = node(1);
  cluster.add_pool_node().start();
  heal();
  PoolServer& leaver = node(0);
  // Otherwise the host may happen to take an inventory just after the last move.
  host.computer().port.tamper = [](bool is_reply, Bytes& message) {
    pb::Request request;
    if (is_reply || !request.ParseFromString(message) || !request.has_list_segments()) return;
    request.clear_list_segments();
    message = request.SerializeAsString();
  };
  world.run(order_drain(cluster, leaver));
  ASSERT_TRUE(world.run_until([&] { return leaver.status().state() == pb::PoolMember::LEFT; }));
  leaver.kill();  // The host may not have heard yet that it has left.
  dead.kill();
  ASSERT_TRUE(world.run_until([&] { return bytes_said_to_be_unreachable() > 0; }, 1s));
  host.computer().port.tamper = nullptr;
  const std::string said = refusal_for(dead, false);
  EXPECT_TRUE(said.contains("No host that answered has a page without a copy")) << said;
  EXPECT_TRUE(said.contains("have just read each copy that has no partner")) << said;
}

TEST_F(RiskOfADeadNode, IncludesUnnoticedDamageIfANodeDoesNotRead) {
  node(1).kill();
  cluster.admin.port.tamper = [](bool is_reply, Bytes& message) {
    pb::Request request;
    if (is_reply || !request.ParseFromString(message) || !request.has_read_single_copies()) return;
    request.clear_read_single_copies();  // As protocol 6 sees it.
    message = request.SerializeAsString();
  };
  const std::string said = refusal_for(node(1), false);
  EXPECT_TRUE(said.contains("has gone bad unnoticed is lost with pool/1")) << said;
}

TEST_F(RiskOfADeadNode, CountsACopyThatHasJustGoneBad) {
  const std::vector<Copy> copies = copies_of(page_with_two_copies());
  for (PoolServer* server : cluster.pool()) {
    if (server != copies[1].server) server->kill();
  }
  world.run_for(15s);
  copies[1].server->computer().disk.flip_bit(copies[1].offset + 100);
  cluster.note_bad_sector(*copies[1].server);
  const uint64_t before = bytes_said_to_be_unreachable();
  const std::string said = refusal_for(*copies[0].server, false);
  EXPECT_GT(bytes_said_to_be_unreachable(), before);
  EXPECT_TRUE(said.contains(format_size(bytes_said_to_be_unreachable()) + " of host/0")) << said;
}

TEST_F(RiskOfADeadNode, StatesEveryPageIfNoReadHasMetTheDamageOfAWholeDisk) {
  node(0).kill();
  node(1).kill();
  world.run_for(15s);
  Disk& disk = node(2).computer().disk;
  disk.spoil(2 * kBlockSize, disk.size() - (3 * kBlockSize), Damage::garbage);
  cluster.note_lost_disk(node(2));
  uint64_t at_risk = 0;
  for (const PageNo page : pages_where(&PageLocation::in_pool))
    at_risk += host.shard().location_of(vm().model.id(), page).length();
  ASSERT_LT(bytes_said_to_be_unreachable(), at_risk);
  const std::string said = refusal_for(node(0), false);
  EXPECT_TRUE(said.contains(format_size(at_risk) + " of host/0")) << said;
}

struct MoveToADeadNode : RiskOfADeadNode {
  void TestBody() override;
  void run_after(Duration delay) {
    world.run_for(delay);
    TestBody();
  }

  bool was_unknown_at_first = false;
};

void MoveToADeadNode::TestBody() {
  PoolServer& added = cluster.add_pool_node();
  added.start();
  uint64_t evenly = 0;
  for (const uint32_t n : {0, 1, 2}) evenly += node(n).status().used_bytes() / 4;
  ASSERT_TRUE(world.run_until([&] { return node(1).status().used_bytes() < evenly * 9 / 8; }));
  added.kill();
  node(0).kill();
  world.run_for(1s);
  const uint64_t at_first = bytes_said_to_be_unreachable();
  const std::string said = refusal_for(added, false);
  world.run_for(60s);
  was_unknown_at_first = at_first < bytes_said_to_be_unreachable();
  // No segment need have come to lie on just those two nodes.
  const uint64_t at_risk = bytes_said_to_be_unreachable();
  EXPECT_TRUE(said.contains(at_risk > 0 ? format_size(at_risk) + " of host/0"
                                        : "No host that answered has a page without a copy"))
      << said;
}

// One of the host's regular inventories may happen to follow the last move.
TEST(RiskOfADeadNodeAtAnyMoment, IsNotUnderstatedJustAfterSegmentsHaveMovedToANewNode) {
  int unknown_moves = 0;
  for (const Duration delay : {0s, 2s, 4s, 6s}) {
    MoveToADeadNode run;
    run.run_after(delay);
    unknown_moves += run.was_unknown_at_first ? 1 : 0;
  }
  EXPECT_GT(unknown_moves, 0);
}

TEST_F(RiskOfADeadNode, IsUnknownIfAHostCannotTellHowOldItsInventoryIs) {
  is_of_first_release = true;
  node(0).kill();
  world.run_for(1s);
  const std::string said = refusal_for(node(0), false);
  EXPECT_TRUE(said.contains("host/0 cannot tell")) << said;
  EXPECT_FALSE(said.contains("No host that answered")) << said;
}

}  // namespace
}  // namespace tierswap::sim
