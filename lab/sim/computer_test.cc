#include "sim/computer.h"

#include <gmock/gmock.h>

#include "base/limits.h"

namespace tierswap::sim {
namespace {

using testing::ElementsAre;

TEST(SimulatedProcess, RunsNothingWhilePausedOrOnceKilled) {
  World world;
  Computer computer(world, "host/0");
  int runs = 0;
  computer.process.pause();
  computer.process.post([&] { ++runs; });
  computer.process.at(world.now() + 2s, [&] { ++runs; });
  world.run_for(1s);
  EXPECT_EQ(runs, 0);
  computer.process.resume();
  world.run_for(1ms);
  computer.boot();
  world.run_for(5s);
  EXPECT_EQ(runs, 1);
}

TEST(SimulatedDisk, PowerLossKeepsDropsOrTearsOnlyWhatWasNotSynced) {
  const Bytes synced(8 * kSectorSize, 'a');
  const Bytes unsynced(8 * kSectorSize, 'b');
  std::set<Bytes> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    World world(seed);
    Computer computer(world, "host/0", kMiB);
    ASSERT_TRUE(world.run(computer.disk.persist({{0, synced + synced}})));
    std::ignore = computer.disk.persist({{0, unsynced}});
    computer.lose_power();
    computer.boot();
    EXPECT_EQ(world.run(computer.disk.read(synced.size(), synced.size())), synced);
    outcomes.insert(*world.run(computer.disk.read(0, synced.size())));
  }
  EXPECT_TRUE(outcomes.contains(synced) && outcomes.contains(unsynced) && outcomes.size() > 2);
}

struct SimulatedNetwork : testing::Test {
  void SetUp() override {
    listener = *server.port.listen("there", [&](std::unique_ptr<Connection> connection) {
      accepted = std::move(connection);
      accepted->start({[&](const Bytes& message) { heard.push_back(message); },
                       [&] { heard.emplace_back("closed"); }});
    });
    connected = *world.run(client.port.connect("there", Traffic::urgent));
  }

  World world;
  Computer client{world, "host/0"};
  Computer server{world, "pool/0"};
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Connection> accepted;
  std::unique_ptr<Connection> connected;
  std::vector<Bytes> heard;
};

TEST_F(SimulatedNetwork, ACutDelaysEvenTheLastWordsOfTheDead) {
  EXPECT_EQ(connected->peer(), "pool/0");
  world.fabric.cut(client.port, server.port);
  connected->send("one");
  connected->send("two");
  client.kill();
  connected.reset();
  world.run_for(1s);
  EXPECT_THAT(heard, ElementsAre());
  world.fabric.mend_all();
  world.run_for(5s);
  EXPECT_THAT(heard, ElementsAre("one", "two", "closed"));
}

TEST_F(SimulatedNetwork, APowerLossIsNoticedOnlyBySending) {
  client.lose_power();
  connected.reset();
  client.boot();
  world.run_for(5s);
  EXPECT_THAT(heard, ElementsAre());
  accepted->send("anyone?");
  world.run_for(1s);
  EXPECT_THAT(heard, ElementsAre("closed"));
}

TEST_F(SimulatedNetwork, APausedListenerIsSilent) {
  server.process.pause();
  EXPECT_TRUE(
      failed_with(world.run(client.port.connect("there", Traffic::urgent)), Code::unreachable));
}

TEST(SimulatedEtcd, AnUnansweredChangeMayStillBeMade) {
  World world;
  Computer computer(world, "host/0");
  world.etcd.flakiness = 1;
  for (int key = 0; key < 30; ++key) {
    EXPECT_TRUE(failed_with(world.run(computer.etcd.swap(std::to_string(key), {}, "value")),
                            Code::unreachable));
  }
  world.etcd.flakiness = 0;
  EXPECT_THAT(world.run(computer.etcd.list(""))->size(),
              testing::AllOf(testing::Gt(0), testing::Lt(30)));
}

}  // namespace
}  // namespace tierswap::sim
