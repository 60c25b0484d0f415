// What a host sends when its catalog moves to other nodes.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

TEST(MovingCatalog, NodesThatHaveHadItGetOnlyTheDifference) {
  Script script;
  std::vector<PageNo> in_pool = script.pages_where(&PageLocation::in_pool);
  const auto stop_each_node_in_turn = [&] {
    for (size_t i = 0; i < 3; ++i) {
      script.node(i).kill();
      EXPECT_TRUE(script.world.run(script.write(in_pool.back(), 5s)));
      in_pool.pop_back();
      script.node(i).start();
      script.heal();
    }
  };
  stop_each_node_in_turn();

  int differences = 0;
  const auto observer = script.world.fabric.on_send;
  script.world.fabric.on_send = [&](const Port& from, const Port& to, ByteView message) {
    if (observer) observer(from, to, message);
    pb::Request request;
    if (&from != &script.host.computer().port ||
        !request.ParseFromArray(message.data(), static_cast<int>(message.size())) ||
        !request.record_ledger().has_catalog()) {
      return;
    }
    EXPECT_TRUE(has_base(request.record_ledger().catalog()));
    ++differences;
  };
  stop_each_node_in_turn();
  script.world.fabric.on_send = observer;
  EXPECT_GE(differences, 3);

  script.replace_disk(script.host);
  ASSERT_TRUE(script.host_comes_back());
  script.heal_and_read();
}

// A machine that loses power resets no connection, so the call itself would last for 10 s.
TEST(MovingCatalog, ANodeThatDiesBetweenTwoPartsDelaysNoOverwriteForLong) {
  Script script(1, 1, "naive", 1);
  const PageNo page = script.pages_where(&PageLocation::in_pool).front();
  PoolServer* victim = nullptr;
  const auto observer = script.world.fabric.on_send;
  script.world.fabric.on_send = [&](const Port& from, const Port& to, ByteView message) {
    pb::Request request;
    if (victim || &from != &script.host.computer().port ||
        !request.ParseFromArray(message.data(), static_cast<int>(message.size())) ||
        !continues_draft(request.record_ledger().catalog())) {
      return;
    }
    for (PoolServer* server : script.cluster.pool()) {
      if (&server->computer().port == &to) victim = server;
    }
    script.world.loop.post([victim] { victim->lose_power(); });
  };
  script.host.kill();
  script.host.start();
  ASSERT_TRUE(script.world.run_until([&] { return victim && script.host.serving(); }, 20s));
  script.world.fabric.on_send = observer;
  const Time start = script.world.now();
  EXPECT_TRUE(script.world.run(script.write(page, 20s)));
  EXPECT_LT(script.world.now(), start + 2s);
  script.heal_and_read();
}

// The node that takes the place of a late one may need the whole catalog, in many parts.
TEST(CatalogInParts, NoWriteIsRefusedWhileTheyGoToAnotherPair) {
  for (size_t n = 0; n < 3; ++n) {
    Script script(1, 1, "naive", 1);
    script.cluster.end_fault_free_period();
    script.host.kill();  // So that only one pair has a catalog that the host can build on.
    script.host.start();
    script.heal();
    for (PoolServer* server : script.cluster.pool()) server->computer().disk.write_latency = 5ms;
    const std::vector<PageNo> pages = script.pages_where(&PageLocation::in_pool);
    for (size_t i = 2; i < 40; ++i) ASSERT_TRUE(script.world.run(script.write(pages[i], 10s)));
    Process& late = script.node(n).computer().process;
    late.pause();
    script.world.loop.at(script.world.now() + 200ms, [&late] { late.resume(); });
    EXPECT_TRUE(script.world.run(script.write(pages[1], 100ms))) << n;
  }
}

}  // namespace
}  // namespace tierswap::sim
