// A host runs for a while on an empty disk by mistake, and then gets its own back.
#include <gmock/gmock.h>

#include "base/rare_path.h"
#include "pool/store/changes.h"
#include "pool/store/pool_state.h"
#include "sim/health.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct Mistake : Script {
  explicit Mistake(bool reboots = true, uint64_t seed = 1, double overbook = 1)
      : Script(seed, overbook, "heat"), reboots(reboots) {}

  // A power loss may still land a write, so an exact copy of the disk is taken only after this.
  void stop() { reboots ? host.lose_power() : host.kill(); }
  // Returns the disk that was taken out. The model is not told, so it excuses no loss.
  Image swap_disk(Image other) {
    stop();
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

  void free_most_pool_pages() {
    Scope freeing;
    for (const PageNo page : pages_where(&PageLocation::in_pool)) {
      if (page % 5 == 0) continue;
      freeing.spawn([](Task<Result<>> free) -> Task<> {
        EXPECT_TRUE(co_await std::move(free));
      }(vm().space()->free({page, 1}, kNever)));
    }
    while (freeing.size() > 0) world.run_for(100us);
  }
  // Returns as soon as the host's disk has one of these in another place.
  bool a_pool_page_moves(const std::vector<PageNo>& pages) {
    const auto places = [&] {
      std::vector<PageLocation> found;
      for (const PageNo page : pages)
        found.push_back(host.shard().location_of(vm().model.id(), page));
      return found;
    };
    const std::vector<PageLocation> before = places();
    for (const Time end = world.now() + 30s; places() == before; world.run_for(20us)) {
      if (world.now() > end) return false;
    }
    return true;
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

TEST_P(ReturningDisk, HasEveryPageIfACopyOfItHasFinishedARemoval) {
  Mistake script(GetParam());
  pb::VmSpec spec;
  spec.set_name("z");
  spec.set_size_bytes(kPageSize);
  spec.set_quota_bytes(kPageSize);
  script.host.order_vm(spec, {});
  script.heal();
  script.fill();
  script.world.run_for(2s);
  const std::optional<CommitCounter>& counter = script.host.computer().rollback_marker.counter;
  script.host.order_removal("z");
  while (script.host.shard().status().vms_size() == 2) script.world.run_for(10us);
  for (const auto before = counter; counter == before;) script.world.run_for(10us);

  const auto& finished = rare_paths()["host: a removal is finished after a restart"];
  const uint64_t finished_before = finished;
  const Image real = script.host.computer().disk.durable();
  script.swap_disk(real);
  ASSERT_TRUE(script.host_comes_back());
  script.world.run_for(3s);
  ASSERT_GT(finished, finished_before);
  script.expect_every_page_back(real);
  EXPECT_EQ(script.host.shard().status().vms_size(), 1);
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

// The pool has a catalog without these pages, and the disk still has them there.
TEST_P(ReturningDisk, HasThePagesWhoseOverwriteWasStillWaiting) {
  Mistake script(GetParam());
  const std::vector<PageNo> pages = script.pages_where(&PageLocation::in_pool);
  ASSERT_TRUE(script.world.run(script.write(pages.back())));
  script.cut_host_off();
  {
    Scope writing;
    for (const PageNo page : pages) {
      writing.spawn([](Task<Result<>> write) -> Task<> {
        co_await std::move(write);
      }(script.write(page, 10s)));
    }
    script.world.run_for(5ms);
  }
  script.host.kill();
  script.world.fabric.mend_all();
  const Image real = script.serve_on_empty_disk();
  script.world.run_for(90s);
  script.expect_every_page_back(real);
}

// The disk has these pages in a new segment, which no catalog lists yet.
TEST_P(ReturningDisk, HasThePagesThatACompactionHadJustMoved) {
  Mistake script(GetParam());
  script.free_most_pool_pages();
  ASSERT_TRUE(script.a_pool_page_moves(script.pages_where(&PageLocation::in_pool)));
  const Image real = script.serve_on_empty_disk();
  script.world.run_for(90s);
  script.expect_every_page_back(real);
}

// A copy has the same pages, so the host may do on it whatever it would do on the original.
TEST_P(ReturningDisk, FindsThePagesThatACopyOfItHasMoved) {
  Mistake script(GetParam());
  script.free_most_pool_pages();
  script.stop();
  const Image original = script.swap_disk(script.host.computer().disk.durable());
  ASSERT_TRUE(script.host_comes_back());
  ASSERT_TRUE(script.a_pool_page_moves(script.pages_where(&PageLocation::in_pool)));
  script.world.run_for(90s);
  script.expect_every_page_back(original);
  script.note_pages_settled_in_pool();
  script.replace_disk(script.host);
  script.heal_and_read();
}

// Both tiers are full, so the copy would like to move local pages into the pool's gaps. The last
// pages are small, so that they leave no room on local NVM.
TEST(ReturningDiskWithFullTiers, HasEveryPageIfACopyOfItCouldHaveRefilledASegment) {
  Mistake script(/*reboots=*/true, /*seed=*/1, /*overbook=*/4);
  World& world = script.world;
  std::vector<PageNo> freed = script.pages_where(&PageLocation::in_pool);
  std::erase_if(freed, [](PageNo page) { return page % 4 != 0; });
  for (const PageNo page : script.pages_where(&PageLocation::is_local)) {
    if (page % 3 == 0) freed.push_back(page);
  }
  Scope freeing;
  for (const PageNo page : freed) {
    freeing.spawn([](Task<Result<>> free) -> Task<> {
      EXPECT_TRUE(co_await std::move(free));
    }(script.vm().space()->free({page, 1}, kNever)));
  }
  while (freeing.size() > 0) world.run_for(100us);
  script.cut_host_off_both_ways();
  for (PageNo page = script.vm().model.pages.size() - 1;; --page) {
    const Bytes small = contents_of(draw_content_of_size(world.random(), 200));
    const Time deadline = script.host.computer().process.now() + 10s;
    if (!world.run(script.vm().space()->swap_out(page, pack(small), deadline))) break;
  }
  script.host.lose_power();
  world.fabric.mend_all();

  const Image original = script.swap_disk(script.host.computer().disk.durable());
  ASSERT_TRUE(script.host_comes_back());
  world.run_for(10s);
  script.swap_disk(original);
  ASSERT_TRUE(script.host_comes_back());
  EXPECT_THAT(script.pages_where(&PageLocation::is_lost), testing::IsEmpty());
}

TEST_P(ReturningDisk, FindsMovedPagesWheneverItsStartIsInterrupted) {
  for (Duration time = 1ms; time < 1s; time *= 2) {
    Mistake script(GetParam(), time / 1ms);
    script.free_most_pool_pages();
    script.stop();
    const Image original = script.swap_disk(script.host.computer().disk.durable());
    script.world.run_for(20s);
    script.swap_disk(original);
    script.world.run_for(time);
    script.stop();
    script.expect_every_page_back(script.host.computer().disk.durable());
  }
}

TEST_P(ReturningDisk, IsOldAfterAWriteOnACopyOfIt) {
  Mistake script(GetParam());
  script.host.kill();
  const Image original = script.swap_disk(script.host.computer().disk.durable());
  ASSERT_TRUE(script.host_comes_back());
  ASSERT_TRUE(script.world.run(script.write(script.pages_where(&PageLocation::is_local).front())));
  script.host.kill();
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  script.expect_local_pages_lost(original);
}

// The first run on the empty disk is killed just after its first commit, which nobody hears of. Its
// counter is the highest all the same, and must not hide a write that the real disk takes later.
TEST_P(ReturningDisk, AnEarlierCopyOfItIsOldThoughAnInterruptedRunNamesIt) {
  Mistake script(false);
  Computer& computer = script.host.computer();
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  script.world.run_for(2s);
  const Image earlier = script.swap_disk({});
  const std::optional<CommitCounter> marker = computer.rollback_marker.counter;
  while (computer.rollback_marker.counter == marker) script.world.run_for(1us);
  script.host.kill();
  computer.rollback_marker.counter = marker;

  const Image interrupted = script.swap_disk(earlier);
  ASSERT_TRUE(script.host_comes_back());
  ASSERT_TRUE(script.world.run(script.write(page)));

  script.reboots = GetParam();
  script.swap_disk(interrupted);
  ASSERT_TRUE(script.host_comes_back());
  script.world.run_for(2s);
  script.expect_local_pages_lost(earlier);
}

// Only two pool nodes know of the write. One loses its disk, and the other is down at first.
TEST_P(ReturningDisk, IsOldAfterAWriteThoughEtcdIsRestoredAndAPoolDiskIsLost) {
  Mistake script(GetParam());
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  const Image real = script.serve_on_empty_disk();
  script.world.run_for(2s);
  const auto backup = script.world.etcd.keys;
  script.node(2).kill();
  ASSERT_TRUE(script.world.run(script.write(page)));
  script.host.kill();
  script.node(1).kill();
  script.world.etcd.keys = backup;
  script.replace_disk(script.node(0));
  script.node(2).start();
  script.swap_disk(real);
  script.world.run_for(20s);
  EXPECT_FALSE(script.host.serving());
  script.expect_local_pages_lost(real);
}

// The node that has rebooted cannot vouch for its counters until the absent one is back.
TEST_P(ReturningDisk, HasEveryPageThoughNoMajorityVouchedForTheRecovery) {
  Mistake script(GetParam());
  script.node(0).kill();
  script.world.run_for(30s);
  script.node(1).lose_power();
  script.node(1).start();
  const Image real = script.swap_disk({});
  EXPECT_FALSE(script.host_comes_back());
  script.node(0).start();
  EXPECT_TRUE(script.host_comes_back());
  script.expect_every_page_back(real);
}

// Only pool/0 still knows of the last write, so neither an empty disk nor the copy starts without
// it.
TEST_P(ReturningDisk, AnEarlierCopyOfItWaitsForTheNodeThatTheRecoveryDidNotHear) {
  Mistake script;
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  Fabric& fabric = script.world.fabric;
  for (const size_t other : {1, 2}) {
    fabric.cut(script.node(0).computer().port, script.node(other).computer().port);
    fabric.cut(script.node(other).computer().port, script.node(0).computer().port);
  }
  script.world.run_for(30s);
  const Image earlier = script.host.computer().disk.durable();
  const Image pool_disk = script.node(1).computer().disk.durable();
  const auto backup = script.world.etcd.keys;
  fabric.cut(script.host.computer().port, script.node(2).computer().port);
  ASSERT_TRUE(script.world.run(script.write(page)));
  script.host.lose_power();
  script.node(0).kill();
  script.world.etcd.keys = backup;
  script.replace_disk(script.node(1), pool_disk);
  script.world.run_for(5s);
  fabric.mend_all();
  script.swap_disk({});
  EXPECT_FALSE(script.host_comes_back());
  script.world.run_for(2s);

  script.reboots = GetParam();
  script.swap_disk(earlier);
  script.world.run_for(20s);
  EXPECT_FALSE(script.host.serving());
  script.expect_local_pages_lost(earlier);
}

TEST_P(ReturningDisk, HasEveryPageThoughThePoolHeardOfTheOtherRunOnlyFromEtcd) {
  Mistake script(GetParam());
  const Image real = script.serve_on_empty_disk();
  script.world.run_for(2s);
  script.host.kill();
  script.cut_host_off_both_ways();
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  ASSERT_FALSE(script.world.run(script.write(script.pages_where(&PageLocation::in_pool).front())));
  script.host.kill();
  script.world.run_for(20s);
  script.world.fabric.mend_all();
  script.expect_every_page_back(real);
}

// The original has a write that was never answered. The copy lacks only that, and so is current.
struct DivergedCopies : Mistake {
  DivergedCopies() {
    EXPECT_TRUE(free(page));
    copy = host.computer().disk.durable();
    cut_host_off_both_ways();
    host.computer().etcd.cut_off = true;
    {
      Scope writing;
      writing.spawn([](Task<Result<>> unanswered) -> Task<> {
        co_await std::move(unanswered);
        ADD_FAILURE() << "the write was answered";
      }(write(page)));
      const auto is_stored = [&] {
        return host.shard().location_of(vm().model.id(), page).is_stored();
      };
      EXPECT_TRUE(world.run_until(is_stored, 1s));
    }
    host.kill();
    world.run_for(2s);
    world.fabric.mend_all();
    host.computer().etcd.cut_off = false;
    backup = world.etcd.keys;
    original = swap_disk(copy);
    while (!host.serving()) world.run_for(10us);
    EXPECT_TRUE(free(page));  // This needs no commit.
  }

  void expect_a_wait() {
    world.run_for(20s);
    if (host.serving()) read_everything();
    ASSERT_THAT(host.waiting_for(), testing::HasSubstr("a copy of this disk with other last"));
  }

  const PageNo page = pages_where(&PageLocation::is_local).front();
  Image original;
  Image copy;
  Etcd::Keys backup;
};

TEST(ReturningDiskWithAnUnansweredWrite, DoesNotUndoAFreeOnACopyThatLacksIt) {
  for (const bool restores_etcd : {false, true}) {
    for (const bool has_stand_in : {false, true}) {
      DivergedCopies script;
      const Image used_copy = script.swap_disk({});
      if (has_stand_in) ASSERT_TRUE(script.host_comes_back());
      script.world.run_for(has_stand_in ? 2s : 0s);
      script.host.kill();
      if (restores_etcd) script.world.etcd.keys = script.backup;
      script.swap_disk(script.original);
      script.expect_a_wait();
      script.expect_every_page_back(used_copy);
    }
  }
}

TEST(ReturningDiskWithAnUnansweredWrite, TheSimulatedOperatorBringsBackOnlyAnEarlierCopyThatRan) {
  DivergedCopies script;
  Host& host = script.host;
  const Time taken_at = script.world.now();
  script.swap_disk(script.original);
  script.expect_a_wait();
  host.present_copy = {{script.original, {}, taken_at}, script.world.now()};
  host.copies_that_ran = {{{script.original, {}, taken_at - 1s}, taken_at},
                          {{script.copy, {}, taken_at + 1s}, taken_at + 2s},
                          {{script.copy, {}, taken_at - 2s}, taken_at - 1s}};
  EXPECT_FALSE(host.earlier_copy_that_ran());
  host.copies_that_ran.push_back({{script.copy, {}, taken_at - 1s}, taken_at});
  script.heal_and_read();
}

TEST(ReturningDiskWithAnUnansweredWrite, ServesOnAnOperatorsOrderAndThenTheCopyIsOld) {
  DivergedCopies script;
  const Image used_copy = script.swap_disk(script.original);
  script.expect_a_wait();
  ASSERT_TRUE(script.host.shard().override_start(pb::TRUST_DISK));
  ASSERT_TRUE(script.host_comes_back());
  EXPECT_THAT(script.pages_where(&PageLocation::is_lost), testing::IsEmpty());
  EXPECT_THAT(script.pages_where(&PageLocation::is_stored), testing::Contains(script.page));

  script.swap_disk(used_copy);
  ASSERT_TRUE(script.host_comes_back());
  EXPECT_THAT(script.pages_where(&PageLocation::is_lost), testing::Contains(script.page));
}

// Only etcd knows of the write, and falls silent once it has said so. Nothing else would stop the
// host afterwards.
TEST(ReturningDiskWithItsMarker, IsOldIfEtcdKnowsOfALaterWrite) {
  Mistake script(false);
  Computer& computer = script.host.computer();
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  script.world.run_for(2s);
  const Image earlier = computer.disk.durable();
  const std::optional<CommitCounter> marker = computer.rollback_marker.counter;
  for (PoolServer* server : script.cluster.pool()) server->computer().etcd.cut_off = true;
  script.cut_host_off_both_ways();
  script.world.run_for(2s);
  ASSERT_TRUE(script.free(page));
  script.host.kill();
  computer.rollback_marker.counter = marker;
  script.cluster.note_lost_disk(script.host);
  script.swap_disk(earlier);
  script.world.run_for(1s);

  computer.etcd.cut_off = true;
  script.world.fabric.mend_all();
  if (script.host_comes_back()) script.read_everything();
  for (Node* node : script.cluster.nodes()) node->computer().etcd.cut_off = false;
  script.heal_and_read();
  EXPECT_FALSE(script.pages_where(&PageLocation::is_lost).empty());
}

struct UnansweredWrite : Mistake {
  // The page must not be local yet. `once_stored` runs before any other node hears of the write.
  void write_and_kill_host(PageNo page, const std::function<void()>& once_stored) {
    {
      Scope writing;
      writing.spawn([](Task<Result<>> unanswered) -> Task<> {
        co_await std::move(unanswered);
        ADD_FAILURE() << "the write was answered";
      }(write(page)));
      while (!host.shard().location_of(vm().model.id(), page).is_local()) world.run_for(1us);
      once_stored();
    }
    host.kill();
  }
  void mend() {
    world.run_for(2s);
    world.fabric.mend_all();
    host.computer().etcd.cut_off = false;
  }
  Version version_of(PageNo page) { return read(page).value_or(SwappedIn{}).version; }
  Result<SwappedIn> read(PageNo page) { return world.run(vm().space()->swap_in(page, Need::read)); }
};

// Only node 0 hears of the write, and it is down while the host runs on the copy.
TEST(ReturningDiskWithAnUnansweredWrite, UndoesNoFreeThoughOnePoolNodeHadRecordedIt) {
  UnansweredWrite script;
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  ASSERT_TRUE(script.free(page));
  Computer& computer = script.host.computer();
  const Image copy = computer.disk.durable();
  computer.etcd.cut_off = true;
  for (const size_t i : {1, 2})
    script.world.fabric.cut(computer.port, script.node(i).computer().port);
  script.write_and_kill_host(page, [&] { script.world.run_for(100ms); });
  script.node(0).kill();
  script.mend();
  const Image original = script.swap_disk(copy);
  ASSERT_TRUE(script.host_comes_back());
  ASSERT_TRUE(script.free(page));

  script.host.kill();
  script.node(0).start();
  script.world.run_for(3s);
  script.node(1).kill();  // So that the next start hears node 0.
  script.swap_disk(original);
  if (script.host_comes_back()) EXPECT_TRUE(script.read(page));
}

// The write is the first change since a recovery, so the copy still counts as a stand-in.
TEST(ReturningDiskWithAnUnansweredWrite, DoesNotShowItAfterACopyOfARecoveredDiskHasNot) {
  UnansweredWrite script;
  script.replace_disk(script.host);
  ASSERT_TRUE(script.host_comes_back());
  script.world.run_for(2s);
  const Image copy = script.host.computer().disk.durable();
  const PageNo page = script.pages_where(&PageLocation::in_pool).front();
  script.write_and_kill_host(page, [&] {
    script.cut_host_off_both_ways();
    script.host.computer().etcd.cut_off = true;
  });
  script.mend();
  const Image original = script.swap_disk(copy);
  ASSERT_TRUE(script.host_comes_back());
  const Result<SwappedIn> first = script.read(page);

  script.swap_disk(original);
  if (!first || !script.host_comes_back()) return;
  const Result<SwappedIn> second = script.read(page);
  EXPECT_FALSE(second && second->version != first->version) << "the write appears late";
}

// The copy hears of the write at its second reboot, and must not claim to show it from then on.
TEST(ReturningDiskWithAnUnansweredWrite, UndoesNoFreeThoughTheCopyHasSinceHeardOfIt) {
  UnansweredWrite script;
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  ASSERT_TRUE(script.free(page));
  Computer& computer = script.host.computer();
  const Image copy = computer.disk.durable();
  computer.etcd.cut_off = true;
  for (const size_t i : {1, 2})
    script.world.fabric.cut(computer.port, script.node(i).computer().port);
  Image original;
  script.write_and_kill_host(page, [&] {
    original = computer.disk.durable();
    computer.disk.write_latency *= 10000;  // So that the write is its last commit.
    script.world.run_for(100ms);
    computer.disk.write_latency /= 10000;
  });
  script.node(0).kill();
  script.mend();
  script.swap_disk(copy);
  ASSERT_TRUE(script.host_comes_back());
  script.node(0).start();
  script.world.run_for(3s);
  script.node(1).kill();
  script.host.lose_power();
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  ASSERT_TRUE(script.free(page));

  const Image used_copy = script.swap_disk(original);
  if (script.host_comes_back()) EXPECT_TRUE(script.read(page));
  EXPECT_EQ(script.host.remedy(), pb::TRUST_DISK);
  script.expect_every_page_back(used_copy);
}

// The daemon was killed between the write's commit and its note in the rollback marker, so the copy
// needs only a restart. So does the original, which then reaches nobody.
TEST(ReturningDiskWithAnUnansweredWrite, UndoesNoFreeThoughBothStartsAreRestarts) {
  UnansweredWrite script;
  script.reboots = false;
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  ASSERT_TRUE(script.free(page));
  Computer& computer = script.host.computer();
  const Image copy = computer.disk.durable();
  const std::optional<CommitCounter> marker = computer.rollback_marker.counter;
  const auto cut_off = [&] {
    script.cut_host_off_both_ways();
    computer.etcd.cut_off = true;
  };
  cut_off();
  script.write_and_kill_host(page, [] {});
  computer.rollback_marker.counter = marker;
  script.mend();
  const Image original = script.swap_disk(copy);
  ASSERT_TRUE(script.host_comes_back());
  ASSERT_TRUE(script.free(page));

  script.host.kill();
  cut_off();
  const Image used_copy = script.swap_disk(original);
  ASSERT_FALSE(script.host_comes_back());
  EXPECT_EQ(script.host.remedy(), pb::NO_REMEDY) << "an order would skip the catch-up";
  script.mend();
  ASSERT_FALSE(script.host_comes_back());
  EXPECT_EQ(script.host.remedy(), pb::TRUST_DISK);
  script.expect_every_page_back(used_copy);
}

// The same with the first write since a recovery. The original then takes the page from the
// catalog.
TEST(ReturningDiskWithAnUnansweredWrite, GivesItUpForACopyOfARecoveredDiskThatHasOnlyRestarted) {
  UnansweredWrite script;
  script.reboots = false;
  script.replace_disk(script.host);
  ASSERT_TRUE(script.host_comes_back());
  script.world.run_for(2s);
  Computer& computer = script.host.computer();
  const Image copy = computer.disk.durable();
  const std::optional<CommitCounter> marker = computer.rollback_marker.counter;
  const PageNo page = script.pages_where(&PageLocation::in_pool).front();
  script.write_and_kill_host(page, [&] {
    script.cut_host_off_both_ways();
    computer.etcd.cut_off = true;
  });
  computer.rollback_marker.counter = marker;
  script.mend();
  const Image original = script.swap_disk(copy);
  ASSERT_TRUE(script.host_comes_back());
  const Version shown = script.version_of(page);
  ASSERT_NE(shown, Version::none);

  script.swap_disk(original);
  ASSERT_TRUE(script.host_comes_back());
  EXPECT_EQ(script.version_of(page), shown);
}

// A stand-in shows nothing of a write that was under way before its recovery.
TEST(ReturningDiskWithAnUnansweredWrite, DoesNotWaitForAStandInThatHasRebooted) {
  for (const bool was_recovered : {false, true}) {
    UnansweredWrite script;
    if (was_recovered) script.replace_disk(script.host);
    ASSERT_TRUE(script.host_comes_back());
    script.world.run_for(2s);
    script.write_and_kill_host(script.pages_where(&PageLocation::in_pool).front(), [&] {
      script.cut_host_off_both_ways();
      script.host.computer().etcd.cut_off = true;
    });
    script.mend();
    const Image real = script.serve_on_empty_disk();
    script.host.lose_power();
    script.host.start();
    ASSERT_TRUE(script.host_comes_back());
    script.swap_disk(real);
    ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
    EXPECT_EQ(script.pages_where(&PageLocation::is_local).empty(), was_recovered);
    script.read_everything();
  }
}

// What the copy has shown outlasts a restore of etcd, and a run on an empty disk with a reboot.
TEST(ReturningDiskWithAnUnansweredWrite, GivesItUpForACopyOfARecoveredDiskAfterAnotherRecovery) {
  UnansweredWrite script;
  script.replace_disk(script.host);
  ASSERT_TRUE(script.host_comes_back());
  script.world.run_for(2s);
  const Image copy = script.host.computer().disk.durable();
  const std::vector<PageNo> pooled = script.pages_where(&PageLocation::in_pool);
  script.write_and_kill_host(pooled.front(), [&] {
    script.cut_host_off_both_ways();
    script.host.computer().etcd.cut_off = true;
  });
  script.mend();
  const Etcd::Keys backup = script.world.etcd.keys;
  const Image original = script.swap_disk(copy);
  ASSERT_TRUE(script.host_comes_back());
  const Version shown = script.version_of(pooled.front());
  script.serve_on_empty_disk();
  script.host.lose_power();
  script.heal_and_read();
  script.host.lose_power();
  script.world.etcd.keys = backup;
  script.swap_disk(original);
  ASSERT_TRUE(script.host_comes_back());
  EXPECT_THAT(script.pages_where(&PageLocation::is_local), testing::IsEmpty());
  EXPECT_EQ(script.pages_where(&PageLocation::in_pool), pooled);
  EXPECT_EQ(script.version_of(pooled.front()), shown);
  script.host.lose_power();
  script.heal_and_read();
}

// The copy's first reboot is cut short at any moment. It must not come to wait for itself, and the
// original must wait for it, or give up its write.
TEST(ReturningDiskWithAnUnansweredWrite, OnlyTheOriginalWaitsWheneverARebootOfTheCopyEnds) {
  for (const bool was_recovered : {false, true}) {
    for (Duration time = 500us; time < 300ms; time *= 2) {
      UnansweredWrite script;
      if (was_recovered) script.replace_disk(script.host);
      ASSERT_TRUE(script.host_comes_back());
      script.world.run_for(2s);
      const Image copy = script.host.computer().disk.durable();
      script.write_and_kill_host(script.pages_where(&PageLocation::in_pool).front(), [&] {
        script.cut_host_off_both_ways();
        script.host.computer().etcd.cut_off = true;
      });
      script.mend();
      const Image original = script.swap_disk(copy);
      for (const bool loses_power : {false, true}) {
        script.world.run_for(time);
        loses_power ? script.host.lose_power() : script.host.kill();
        script.host.start();
      }
      ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
      const std::vector<PageNo> lost = script.pages_where(&PageLocation::is_lost);
      EXPECT_EQ(lost.empty(), !was_recovered);

      const Image used_copy = script.swap_disk(original);
      script.world.run_for(2s);
      if (was_recovered) {
        ASSERT_TRUE(script.host.serving());
        EXPECT_THAT(script.pages_where(&PageLocation::is_local), testing::IsEmpty());
      } else {
        EXPECT_THAT(script.host.waiting_for(), testing::HasSubstr("with other last writes"));
      }
      script.swap_disk(used_copy);
      ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
      EXPECT_EQ(script.pages_where(&PageLocation::is_lost), lost);
    }
  }
}

// A reboot tells only etcd of itself, and etcd forgets that. A recovery takes the same incarnation,
// with fewer commits. Then etcd returns to the backup that has the reboot.
TEST(RecoveredDisk, WaitsForNoStartThatOnlyAnAbandonedBackupKnows) {
  Script script;
  Host& host = script.host;
  World& world = script.world;
  const Etcd::Keys earlier = world.etcd.keys;
  host.lose_power();
  host.start();
  while (!host.computer().rollback_marker.counter) world.run_for(1us);
  script.cut_host_off_both_ways();
  world.run_for(3s);
  host.lose_power();
  const Etcd::Keys abandoned = std::exchange(world.etcd.keys, earlier);
  world.fabric.mend_all();
  script.replace_disk(host);
  ASSERT_TRUE(script.host_comes_back());
  const std::vector<PageNo> lost = script.pages_where(&PageLocation::is_lost);
  ASSERT_TRUE(world.run(script.write(lost.front(), 10s)));
  host.kill();
  world.etcd.keys = abandoned;
  host.start();
  script.heal_and_read();
}

// A daemon on a clone of the machine may acknowledge a write between the recovery's asking and its
// fencing. The pool must not forget that write for the higher counter.
TEST(ReturningDiskOnAClone, APoolNodeKeepsAChangeThatALaterCounterDenies) {
  CommitCounter recovered{2, 5};
  recovered.set_unchanged_since({1, 100});
  const CommitCounter written{1, 101};
  for (const auto& order : {std::array{written, recovered}, std::array{recovered, written}}) {
    PoolState state;
    for (const CommitCounter counter : order) {
      pb::PoolChange::Progress recorded;
      *recorded.mutable_counter() = encode(counter);
      state.apply(pool_change::progress(recorded));
    }
    EXPECT_EQ(decode(state.legacy_progress_of({}).counter()), recovered);
    EXPECT_EQ(decode(state.legacy_progress_of({}).last_changed()).last_change(), written);
  }
}

// The first frees are those of a guest that has exited, which are no change.
TEST(RecoveredHost, DeletesWhatItSparedOnceItHasChangedSomething) {
  Mistake script;
  const auto pool_bytes = [&] {
    uint64_t used = 0;
    for (size_t i = 0; i < 3; ++i) used += script.node(i).status().used_bytes();
    return used;
  };
  script.vm().space()->record_as_memory();
  script.world.run_for(2s);
  script.replace_disk(script.host);
  ASSERT_TRUE(script.host_comes_back());
  script.heal();
  script.world.run_for(10s);  // A segment that is being rebalanced has three copies for a moment.
  const uint64_t before = pool_bytes();
  ASSERT_TRUE(script.world.run(script.vm().space()->free({0, 500}, kNever)));
  script.world.run_for(30s);
  EXPECT_EQ(pool_bytes(), before);
  ASSERT_TRUE(script.world.run(script.write(0)));
  script.world.run_for(2s);
  EXPECT_EQ(pool_bytes(), 0);
}

// Only etcd hears of the removal, so the pool's catalog still lists the VM's pages.
TEST(RecoveredHost, SparesNothingIfItHasNoVmLeft) {
  Mistake script;
  script.cut_host_off_both_ways();
  script.host.order_removal(script.vm().model.spec.name());
  const auto is_marked_removed = [&] {
    const auto vms = script.world.run(script.cluster.registry.vms_of(OwnerId{0}));
    return vms->front().is_removed();
  };
  for (int i = 0; i < 300 && !is_marked_removed(); ++i) script.world.run_for(100ms);
  ASSERT_TRUE(is_marked_removed());
  script.replace_disk(script.host);
  script.world.fabric.mend_all();
  script.heal();
  script.world.run_for(5s);
  EXPECT_EQ(leftover_data(script.cluster), "");
}

TEST(ReturningDiskAfterAnInterruptedReboot, HasEveryPageIfNothingWasChangedMeanwhile) {
  Mistake script;
  script.host.lose_power();
  script.host.start();
  const auto marker = [&] { return script.host.computer().rollback_marker.counter; };
  while (!marker()) script.world.run_for(1us);
  script.cut_host_off_both_ways();
  script.world.run_for(1s);
  script.host.kill();
  script.world.fabric.mend_all();
  script.expect_every_page_back(script.serve_on_empty_disk());
}

TEST(ReturningDiskAfterAMove, HasEveryPageIfNothingWasChangedMeanwhile) {
  Mistake script;
  script.host.leave_duplicate().lose_power();
  script.expect_every_page_back(script.serve_on_empty_disk());
}

// The first machine's daemon acknowledges it after the recovery has asked the pool, and before that
// has fenced it.
TEST(ReturningDiskAfterAMove, IsOldIfTheFirstMachineTookAWriteDuringTheRecovery) {
  Mistake script;
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  const ShardOptions options = script.host.options_for_this_start();
  Computer& first = script.host.leave_duplicate();
  script.host.kill();
  first.boot();
  first.process.on_halt = [] {};
  first.etcd.cut_off = true;
  SwapSpace* space = nullptr;
  Shard shard(first.machine(), options,
              {[&](const VmBackends& vm) { space = &vm.space(); }, [](SwapSpace&) {}});
  ASSERT_TRUE(script.world.run(shard.start()));
  script.world.run_for(2s);

  const Image earlier = script.swap_disk({});
  Computer& second = script.host.computer();
  while (!script.host.waiting_for().contains("to record its start")) script.world.run_for(1us);
  second.process.pause();
  ASSERT_TRUE(script.world.run(space->free({page, 1}, kNever)));
  const CommitCounter written = first.rollback_marker.counter.value_or(CommitCounter{});
  first.lose_power();
  second.process.resume();
  ASSERT_TRUE(script.host_comes_back());
  script.world.run_for(3s);
  EXPECT_EQ(second.rollback_marker.counter.value_or(CommitCounter{}).last_change(), written);
  script.expect_local_pages_lost(earlier);
}

}  // namespace
}  // namespace tierswap::sim
