// A disk that comes back undoes the frees of pool pages that nobody had recorded. Nothing may have
// taken their place in the quota meanwhile.
#include "sim/run/test_reboot_story.h"

namespace tierswap::sim {
namespace {

// The VM is at its quota, and has one page that it has not stored.
class UnrecordedFree : public testing::Test, protected RebootStory {
 protected:
  static constexpr PageNo kSparePage = kPages - 1;
  static constexpr uint64_t kQuotaPages = kPages - 1;

  UnrecordedFree() {
    begin_change(host, kSparePage, /*frees=*/true);
    await_answers();
    EXPECT_TRUE(world.run(host.daemon->set_quota("disk", kQuotaPages * kPageSize)));
  }

  void commit_a_free() {
    begin_change(host, freed, /*frees=*/true);
    ASSERT_TRUE(world.run_until([&] { return !host.computer.disk.in_flight().empty(); }));
    for (PoolActor& node : pool) world.fabric.cut(host.computer.port, node.computer.port);
    host.computer.etcd.cut_off = true;
    ASSERT_TRUE(world.run_until([&] { return place_of(freed).is_zero(); }));
  }
  void reconnect() {
    world.fabric.mend_all();
    host.computer.etcd.cut_off = false;
  }
  void expect_room_after_a_restart() {
    begin_change(host, freed, /*frees=*/true);
    await_answers();
    world.run_for(200ms);
    host.kill();
    world.etcd.down = true;
    pool[2].kill();
    ASSERT_TRUE(comes_up());
    begin_change(host, kSparePage, /*frees=*/false);
    await_answers();
    EXPECT_TRUE(place_of(kSparePage).is_stored());
  }

  const PageNo freed = pool_pages().front();
};

TEST_F(UnrecordedFree, GivesItsRoomToNoWrite) {
  commit_a_free();
  begin_change(host, kSparePage, /*frees=*/false);
  world.run_for(100ms);
  const Image own = reboot_onto({});
  reconnect();
  ASSERT_TRUE(comes_up());
  reboot_onto(own);
  ASSERT_TRUE(comes_up());
  ASSERT_TRUE(place_of(freed).in_pool());
  EXPECT_EQ(host.vm->space().used_pages(), kQuotaPages);
  read_all(host);
}

TEST_F(UnrecordedFree, AWriteThatWaitsForItSucceeds) {
  commit_a_free();
  begin_change(host, kSparePage, /*frees=*/false);
  world.run_for(100ms);
  reconnect();
  await_answers();
  EXPECT_TRUE(place_of(kSparePage).is_stored());
}

TEST_F(UnrecordedFree, IsNotChargedAgainAfterARestartOnceItHasCounted) {
  expect_room_after_a_restart();
}

TEST_F(UnrecordedFree, NorIfEtcdHadStoodInForTheThirdWitness) {
  pool[2].kill();
  world.run_for(10s);
  expect_room_after_a_restart();
}

}  // namespace
}  // namespace tierswap::sim
