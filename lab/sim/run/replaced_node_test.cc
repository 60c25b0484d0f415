// A pool node is started on another machine, while its first daemon runs on and cannot reach etcd.
#include <gtest/gtest.h>

#include "pool/manager/test_pool.h"

namespace tierswap::sim {
namespace {

struct Replacement {
  explicit Replacement(bool partner_has_etcd = true) {
    pool.nodes[1].computer.etcd.cut_off = !partner_has_etcd;
    pool.nodes[0].computer.etcd.cut_off = true;
    EXPECT_TRUE(pool.world.run(second.start()));
    EXPECT_TRUE(pool.world.run_until([&] { return second.status().caught_up(); }, 20s));
    pool.world.run_for(5s);
  }
  ~Replacement() { machine.kill(); }

  TestPool pool{3};
  TestOwner owner{pool};  // It still calls the first daemon.
  Computer machine{pool.world, "pool/0", 16 * kMiB};
  PoolNode second{machine.machine(), {"test", PoolNodeId{0}, "other", "other"}};
};

TEST(ReplacedPoolNode, APeerTakesNoSegmentFromItsFirstDaemon) {
  Replacement run;
  EXPECT_FALSE(run.owner.put(0, 1, 1)) << "the first daemon's copy counts";
}

TEST(ReplacedPoolNode, NorWhileItIsCutFromTheSecond) {
  Replacement run;
  run.pool.world.fabric.cut(run.pool.nodes[1].computer.port, run.machine.port);
  run.pool.world.run_for(10s);
  EXPECT_FALSE(run.owner.put(0, 1, 1)) << "the first daemon's copy counts";
}

TEST(ReplacedPoolNode, NorWhileItIsCutFromEtcdToo) {
  Replacement run(/*partner_has_etcd=*/false);
  EXPECT_FALSE(run.owner.put(0, 1, 1)) << "the first daemon's copy counts";
  EXPECT_FALSE(run.owner.put(1, 0, 2)) << "it counts as the partner's";
}

TEST(ReplacedPoolNode, NorIfTheHostCarriesThePut) {
  Replacement run;
  pb::Request request;
  request.mutable_relay();
  *request.mutable_relay()->mutable_others_version() = run.owner.call(0, request).relay().version();
  request.mutable_put_segment()->set_data("data");
  request.mutable_put_segment()->set_checksum(checksum("data"));
  EXPECT_TRUE(failed_with(outcome(run.owner.call(1, request)), Code::conflict));
}

TEST(ReplacedPoolNode, NorIfTheHostCarriesItToAPartnerWithoutEtcd) {
  Replacement run(/*partner_has_etcd=*/false);
  pb::Request request;
  request.mutable_relay();
  *request.mutable_relay()->mutable_others_version() = run.owner.call(0, request).relay().version();
  request.mutable_put_segment()->set_data("data");
  request.mutable_put_segment()->set_checksum(checksum("data"));
  EXPECT_TRUE(failed_with(outcome(run.owner.call(1, request)), Code::conflict));
}

TEST(ReplacedPoolNode, IsNotConfusedWithOneThatRebootsBehindACutLink) {
  TestPool pool(3);
  TestOwner owner(pool);
  pool.world.fabric.cut(pool.nodes[1].computer.port, pool.nodes[0].computer.port);
  pool.replace_disk(0);
  pool.start(0);
  pool.world.run_for(15s);
  pb::Request request;
  request.mutable_relay();
  *request.mutable_relay()->mutable_others_version() = owner.call(0, request).relay().version();
  request.mutable_put_segment()->set_data("data");
  request.mutable_put_segment()->set_checksum(checksum("data"));
  EXPECT_TRUE(outcome(owner.call(1, request)));
}

TEST(ReplacedPoolNode, RepairCountsNoCopyOfItsFirstDaemon) {
  Replacement run;
  const bool is_stored = run.owner.put(0, 1, 1).has_value();
  run.pool.world.run_for(30s);
  const std::array nodes = {&run.second, run.pool.nodes[1].running.get(),
                            run.pool.nodes[2].running.get()};
  const auto has_copy = [](PoolNode* node) { return node->status().used_bytes() > 0; };
  EXPECT_EQ(std::ranges::count_if(nodes, has_copy), is_stored ? 2 : 0);
}

}  // namespace
}  // namespace tierswap::sim
