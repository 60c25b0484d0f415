// A host runs for a while on an empty disk by mistake, and then gets its own back.
#include <gmock/gmock.h>

#include "sim/run/test_known_bug.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct Mistake : Script {
  explicit Mistake(bool reboots = true, uint64_t seed = 1)
      : Script(seed, 1, "heat"), reboots(reboots) {}

  // Returns the disk that was taken out. The model is not told, so it excuses no loss.
  Image swap_disk(Image other) {
    reboots ? host.lose_power() : host.kill();
    Image taken = host.computer().disk.durable();
    host.computer().disk.restore(std::move(other));
    host.disk_was_swapped = true;
    host.start();
    return taken;
  }
  Image serve_on_empty_disk() {
    Image real = swap_disk({});
    EXPECT_TRUE(host_comes_back());
    return real;
  }
  void expect_every_page_back(Image real) {
    swap_disk(std::move(real));
    heal_and_read();
    EXPECT_THAT(pages_where(&PageLocation::is_lost), testing::IsEmpty());
  }
  // The model objects to any page that is stale.
  void expect_local_pages_lost(Image old) {
    swap_disk(std::move(old));
    cluster.note_lost_disk(host);
    heal_and_read();
    EXPECT_FALSE(pages_where(&PageLocation::is_lost).empty());
  }

  bool reboots;
};

class ReturningDisk : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Reboots, ReturningDisk, testing::Bool());

TEST_P(ReturningDisk, HasEveryPageIfPagesWereOnlyReadMeanwhile) {
  Mistake script(GetParam());
  const Image real = script.serve_on_empty_disk();
  for (int round = 0; round < 8; ++round) {
    for (const PageNo page : script.pages_where(&PageLocation::in_pool))
      ASSERT_TRUE(script.world.run(script.vm().space()->swap_in(page, Need::read)));
    script.world.run_for(2s);
  }
  script.expect_every_page_back(real);
}

TEST_P(ReturningDisk, HasEveryPageAfterRestartsAndASecondEmptyDisk) {
  Mistake script(GetParam());
  const Image real = script.serve_on_empty_disk();
  script.host.lose_power();
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  script.serve_on_empty_disk();
  script.expect_every_page_back(real);
  script.expect_every_page_back(script.serve_on_empty_disk());
}

TEST_P(ReturningDisk, HasEveryPageWheneverTheOtherRunIsStopped) {
  for (Duration time = 1ms; time < 2s; time *= 2) {
    Mistake script(GetParam(), time / 1ms);
    const Image real = script.swap_disk({});
    script.world.run_for(time);
    script.expect_every_page_back(real);
  }
}

TEST_P(ReturningDisk, IsOldAfterOneWriteOrFreeEvenIfEtcdForgetsThat) {
  for (const bool frees : {false, true}) {
    Mistake script(GetParam());
    const PageNo page = script.pages_where(&PageLocation::is_local).front();
    const Image real = script.serve_on_empty_disk();
    script.world.run_for(2s);
    const auto backup = script.world.etcd.keys;
    ASSERT_TRUE(frees ? script.free(page) : script.world.run(script.write(page)));
    script.world.etcd.keys = backup;
    script.expect_local_pages_lost(real);
  }
}

TEST_P(ReturningDisk, IsOldIfASecondEmptyDiskFollowedOneThatTookAWrite) {
  Mistake script(GetParam());
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  const Image real = script.serve_on_empty_disk();
  ASSERT_TRUE(script.world.run(script.write(page)));
  script.serve_on_empty_disk();
  script.expect_local_pages_lost(real);
}

// etcd does not know of the last write, and neither does the pool node that answers first.
TEST_P(ReturningDisk, AnEarlierCopyOfItIsStillOld) {
  Mistake script(GetParam());
  const Image earlier = script.host.computer().disk.durable();
  const auto backup = script.world.etcd.keys;
  script.node(0).kill();
  ASSERT_TRUE(script.world.run(script.write(script.pages_where(&PageLocation::is_local).front())));
  script.world.etcd.keys = backup;
  script.node(0).start();
  script.serve_on_empty_disk();
  script.expect_local_pages_lost(earlier);
}

TEST_P(ReturningDisk, MakesTheOtherDiskOldByItsOwnWrites) {
  Mistake script(GetParam());
  const Image other = script.swap_disk(script.serve_on_empty_disk());
  ASSERT_TRUE(script.host_comes_back());
  ASSERT_TRUE(script.world.run(script.write(script.pages_where(&PageLocation::in_pool).front())));
  script.expect_local_pages_lost(other);
}

TEST(ReturningDiskAfterAMove, HasEveryPageIfNothingWasChangedMeanwhile) {
  expect_known_bug("L4", "lost data", [] {
    Mistake script;
    script.host.leave_duplicate().lose_power();
    script.expect_every_page_back(script.serve_on_empty_disk());
  });
}

}  // namespace
}  // namespace tierswap::sim
