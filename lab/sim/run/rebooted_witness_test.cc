// A pool node that has rebooted may be on an old disk, and so may etcd after a cold start. Each
// case here has a twin in which they have forgotten a successor, and which looks the same to the
// host.
#include <gmock/gmock.h>

#include "sim/run/test_rivals.h"

namespace tierswap::sim {
namespace {

using testing::HasSubstr;

// The first machine is cut off with `spared`, while the others may see it replaced.
class RebootedWitness : public testing::TestWithParam<bool>, protected Rivals {
 protected:
  RebootedWitness() : Rivals(3) {}

  static bool was_replaced() { return GetParam(); }
  void cut_off_with(PoolServer& spared) {
    for (PoolServer* server : cluster.pool()) disks.push_back(server->computer().disk.durable());
    split_off({&first.computer, &spared.computer()});
    if (was_replaced()) {
      second.start(/*takes_over=*/true);
      ASSERT_TRUE(second.comes_up() && second.write(2));
      second.kill();
    }
    world.run_for(40s);
  }
  void expect_a_wait_for(const char* what) {
    ASSERT_TRUE(world.run_until([&] { return !first.takes_new_clients(); }, 40s));
    Scope client;
    client.spawn(first.lease().await_held());
    EXPECT_FALSE(world.run_until([&] { return first.takes_new_clients(); }, 40s));
    EXPECT_THAT(first.shard->status().waiting_for(), HasSubstr(what));
  }
  void expect_the_wait_to_end() {
    world.run_for(15s);
    EXPECT_EQ(first.serves(), !was_replaced());
    EXPECT_EQ(first.write(3), !was_replaced());
  }

  std::vector<Image> disks;
};
INSTANTIATE_TEST_SUITE_P(Twins, RebootedWitness, testing::Bool());

TEST_P(RebootedWitness, AfterAColdStartTheHostNamesTheNodeThatItMustHear) {
  cut_off_with(node(1));
  node(2).kill();
  replace_disk(node(0), disks[0]);
  world.etcd.keys = backup;
  world.etcd.begin_era(EraCause::cold_start);
  split_off({});
  expect_a_wait_for("pool/2 to answer or be retired");
  EXPECT_THAT(first.shard->status().roll_call_waits_for(), HasSubstr("pool/2"));
  node(2).start();
  expect_the_wait_to_end();
}

TEST_P(RebootedWitness, AfterTwoHaveRebootedTheHostSaysThatItNeedsEtcd) {
  cut_off_with(node(2));
  world.etcd.down = true;
  for (const size_t i : {0, 1}) replace_disk(node(i), disks[i]);
  split_off({});
  expect_a_wait_for("etcd, or a majority of its witnesses that have not rebooted");
  world.etcd.down = false;
  expect_the_wait_to_end();
}

}  // namespace
}  // namespace tierswap::sim
