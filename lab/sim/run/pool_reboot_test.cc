// Pool nodes that reboot while they cannot reach etcd, and so cannot check their disks.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct PoolRebootWithoutEtcd : testing::Test, Script {
  void reboot(PoolServer& server) {
    server.computer().etcd.cut_off = true;
    server.lose_power();
    server.start();
  }
  void reboot_on(PoolServer& server, Image image) {
    server.lose_power();
    server.computer().disk.restore(std::move(image));
    reboot(server);
  }

  // The model complains of a wrong answer, and of an error unless a loss has been reported to it.
  void begin_to_read(const std::vector<PageNo>& pages) {
    const auto read = [](SwapSpace& space, PageNo page) -> Task<> {
      EXPECT_TRUE(co_await space.swap_in(page, Need::read));
    };
    for (const PageNo page : pages) reads.spawn(read(*vm().space(), page));
  }
  bool reads_end() {
    return world.run_until([&] { return reads.size() == 0; }, 30s);
  }

  const std::vector<PageNo> in_pool = pages_where(&PageLocation::in_pool);
  Scope reads;
};

TEST_F(PoolRebootWithoutEtcd, ServesEveryPageAndWritesNothing) {
  world.etcd.down = true;
  node(0).lose_power();
  for (const size_t i : {1, 2}) reboot(node(i));
  const Image before = node(1).computer().disk.durable();
  read_everything();
  const uint64_t bytes = cluster.plan.pool_nvm_bytes;
  EXPECT_TRUE(node(1).computer().disk.durable().read(0, bytes) == before.read(0, bytes));
}

// The host does reach etcd, and every member answers. So only the nodes' doubt about their own
// disks keeps it from calling the pages lost.
TEST_F(PoolRebootWithoutEtcd, OnOldOrEmptyDisksMakesReadsWaitForTheRightOnes) {
  std::vector<Image> old = {
      node(0).computer().disk.durable(), node(1).computer().disk.durable(), {}};
  for (const PageNo page : in_pool) ASSERT_TRUE(world.run(write(page, 10s)));
  world.run_for(1s);
  std::vector<Image> current;
  for (size_t i = 0; i < 3; ++i) {
    node(i).lose_power();
    current.push_back(node(i).computer().disk.durable());
    reboot_on(node(i), old[i]);
  }
  begin_to_read(pages_where(&PageLocation::in_pool));
  EXPECT_FALSE(reads_end());
  for (size_t i = 0; i < 3; ++i) reboot_on(node(i), current[i]);
  EXPECT_TRUE(reads_end());
}

TEST_F(PoolRebootWithoutEtcd, MakesReadsWaitWhileItsBytesAreWrongOrUnreadable) {
  for (size_t i = 0; i < 3; ++i) reboot(node(i));
  world.run_for(3s);
  const auto for_each_sector = [&](const auto& change) {
    for (size_t i = 0; i < 3; ++i) {
      Disk& disk = node(i).computer().disk;
      for (uint64_t at = 0; at < disk.size(); at += kSectorSize) change(disk, at);
    }
  };
  for (const auto how : {Disk::Misread::fails, Disk::Misread::wrong_bytes}) {
    for_each_sector([how](Disk& disk, uint64_t at) { disk.misread(at, how); });
    begin_to_read({in_pool.front()});
    EXPECT_FALSE(reads_end());
    for_each_sector([](Disk& disk, uint64_t at) { disk.read_right_again(at); });
    EXPECT_TRUE(reads_end());
  }
}

TEST_F(PoolRebootWithoutEtcd, IsNotChosenForWritesUntilItHasStarted) {
  for (int added = 0; added < 2; ++added) cluster.add_pool_node().start();
  heal();
  world.run_for(10s);  // For the host to hear of them.
  for (size_t i = 0; i < 3; ++i) reboot(node(i));
  world.run_for(3s);
  EXPECT_EQ(host.shard().status().reachable_pool_nodes_size(), 2);
  // The two nodes have no room for all pages.
  for (size_t i = 0; i < 100; ++i) EXPECT_TRUE(world.run(write(in_pool.at(i), 10ms)));

  for (size_t i = 0; i < 3; ++i) node(i).computer().etcd.cut_off = false;
  heal_and_read();
  EXPECT_EQ(host.shard().status().reachable_pool_nodes_size(), 5);
}

}  // namespace
}  // namespace tierswap::sim
