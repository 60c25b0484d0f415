// A host reboots on a disk that is only a moment old. The model objects to any page that goes back.
#include <gtest/gtest.h>

#include <numeric>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct OldDiskScript : Script {
  OldDiskScript() {
    world.run_for(15s);
    local = pages_where(&PageLocation::is_local);
    old = host.computer().disk.durable();
  }

  void cut_host_off_from_all() {
    cut_host_off_both_ways();
    host.computer().etcd.cut_off = true;
  }
  void reboot_on_old_disk() {
    replace_disk(host, old);
    host.computer().etcd.cut_off = false;
    heal_and_read();
  }
  // Whether the task ends within the time. If not, it is cancelled.
  template <class T>
  bool ends(Task<T> task, Duration time = 5s) {
    Scope running;
    running.spawn([](Task<T> work) -> Task<> { co_await std::move(work); }(std::move(task)));
    return world.run_until([&] { return running.size() == 0; }, time);
  }
  bool is_answered(PageNo page) { return ends(vm().space()->swap_in(page, Need::read)); }
  bool is_read_directly(PageNo page) {
    auto& space = dynamic_cast<CheckedSpace&>(*vm().space());
    for (int tries = 0; tries < 10; ++tries) {
      PageCopy copy = space.locate(page);
      space.read_here({&copy, 1}, [] {});
      if (copy.contents) return true;
    }
    return false;
  }
  // The host is cut off just after a write, and so commits the next ones without asking first.
  void leave_unrecorded(std::span<const PageNo> pages, bool frees) {
    ASSERT_TRUE(world.run(write(local.back())));
    old = host.computer().disk.durable();
    cut_host_off_from_all();
    Scope changing;
    for (const PageNo page : pages) {
      changing.spawn([](Task<Result<>> change) -> Task<> {
        co_await std::move(change);
      }(frees ? vm().space()->free({page, 1}, kNever) : write(page)));
    }
    world.run_for(20s);
    ASSERT_EQ(changing.size(), pages.size()) << "a change was answered";
  }

  std::vector<PageNo> local;
  Image old;
};

class OldDisk : public testing::Test, protected OldDiskScript {};

TEST_F(OldDisk, DoesNotUndoAWrite) {
  ASSERT_TRUE(world.run(write(local[0])));
  reboot_on_old_disk();
}

// One pool node has heard of a change, and answers only after the others have confirmed the disk.
TEST_F(OldDisk, ThatALateAnswerExposesNeverServes) {
  const auto reach = [&](bool is_the_informed_node) {
    world.fabric.mend_all();
    for (size_t i = 0; i < 3; ++i) {
      if ((i == 2) == is_the_informed_node) continue;
      world.fabric.cut(host.computer().port, node(i).computer().port);
      world.fabric.cut(node(i).computer().port, host.computer().port);
    }
  };
  ASSERT_TRUE(world.run(write(local.back())));
  old = host.computer().disk.durable();
  reach(true);
  host.computer().etcd.cut_off = true;
  ASSERT_FALSE(ends(write(local[0]), 500ms));

  cluster.note_old_disk(host);
  replace_disk(host, old);
  host.computer().etcd.cut_off = false;
  reach(false);
  while (!host.waiting_for().contains("to record its start")) world.run_for(1us);
  reach(true);
  EXPECT_FALSE(host_comes_back());
  heal_and_read();
  EXPECT_FALSE(pages_where(&PageLocation::is_lost).empty());
}

TEST_F(OldDisk, DoesNotUndoAFree) {
  ASSERT_TRUE(free(local[0]));
  reboot_on_old_disk();
}

TEST_F(OldDisk, DoesNotUndoAWriteThatOnlyEtcdHeardOf) {
  cut_host_off_both_ways();
  ASSERT_TRUE(world.run(write(local[0], 10s)));
  reboot_on_old_disk();
}

TEST_F(OldDisk, DoesNotUndoAWriteThatOnlyThePoolHeardOf) {
  host.computer().etcd.cut_off = true;
  node(0).kill();
  ASSERT_TRUE(world.run(write(local[0], 10s)));
  reboot_on_old_disk();
}

TEST_F(OldDisk, DoesNotUndoAWriteThoughEtcdIsRestored) {
  const auto backup = world.etcd.keys;
  ASSERT_TRUE(world.run(write(local[0])));
  world.etcd.keys = backup;
  reboot_on_old_disk();
}

// The cut ends at each phase of the periodic recording in turn.
TEST(OldDiskAfterAnOutage, WhatOnlyEtcdHeardOfReachesThePoolAsSoonAsItAnswers) {
  for (Duration phase = 0ms; phase < 750ms; phase += 250ms) {
    OldDiskScript script;
    const auto backup = script.world.etcd.keys;
    for (size_t i = 0; i < 3; ++i) script.node(i).computer().process.pause();
    ASSERT_TRUE(script.world.run(script.write(script.local[0], 10s)));
    script.world.run_for(phase);
    for (size_t i = 0; i < 3; ++i) script.node(i).computer().process.resume();
    script.world.run_for(50ms);
    script.host.lose_power();
    script.world.etcd.keys = backup;
    script.reboot_on_old_disk();
  }
}

TEST_F(OldDisk, WhatOnlyEtcdHeardOfReachesThePoolThoughTheHostIsDown) {
  const auto backup = world.etcd.keys;
  cut_host_off_both_ways();
  ASSERT_TRUE(world.run(write(local[0], 10s)));
  host.lose_power();
  world.run_for(3s);
  world.etcd.keys = backup;
  reboot_on_old_disk();
}

TEST_F(OldDisk, AHostThatReachesNobodyRefusesChangesAndServesReads) {
  cut_host_off_from_all();
  const Time began = world.now();
  EXPECT_TRUE(failed_with(world.run(write(local[0], 3s)), Code::no_space));
  EXPECT_LT(world.now(), began + 5s);
  EXPECT_TRUE(failed_with(free(local[1]), Code::no_space));
  EXPECT_TRUE(is_answered(local[0]) && is_answered(local[1]));
  reboot_on_old_disk();
}

TEST(OldDiskAfterAnOutage, AChangeThatIsNotRecordedIsNeitherAnsweredNorRead) {
  for (const bool frees : {false, true}) {
    OldDiskScript script;
    const PageNo page = script.local[0];
    script.leave_unrecorded({&page, 1}, frees);
    for (int restarts = 0; restarts < 3; ++restarts) {
      EXPECT_FALSE(script.is_answered(page));
      EXPECT_FALSE(script.is_read_directly(page));
      EXPECT_TRUE(script.is_answered(script.local[1]));
      EXPECT_TRUE(script.is_read_directly(script.local[1]));
      // The page may be zeros already, but only by a change that could still be undone.
      EXPECT_FALSE(frees && script.ends(script.vm().space()->free({page, 1}, kNever)));
      script.host.kill();
      script.host.start();
      ASSERT_TRUE(script.host_comes_back());
    }
    script.host.computer().etcd.cut_off = false;
    EXPECT_TRUE(script.is_answered(page));
    script.reboot_on_old_disk();
  }
}

TEST(OldDiskAfterAnOutage, MoreChangesThanTheMarkerHoldsAreNotReadAfterARestartEither) {
  OldDiskScript script;
  // A free of a lost page needs neither the pool nor any room.
  ASSERT_TRUE(script.world.run(script.vm().space()->free({0, 500}, kNever)));
  script.replace_disk(script.host);
  script.heal_and_read();
  script.local = {499};
  std::vector<PageNo> pages(std::tuple_size_v<RollbackMarker::UnrecordedSlots> + 100);
  std::iota(pages.begin(), pages.end(), 0);
  script.leave_unrecorded(pages, true);
  script.host.kill();
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  EXPECT_FALSE(script.is_answered(pages.front()) || script.is_answered(pages.back()));
  script.host.computer().etcd.cut_off = false;
  EXPECT_TRUE(script.is_answered(pages.back()));
}

TEST_F(OldDisk, DoesNotUndoTheAdditionOfAVm) {
  cluster.order_vm(host, 16, Activity::rest);
  while (host.tenants.size() < 2) world.run_for(100us);
  reboot_on_old_disk();
}

TEST_F(OldDisk, DoesNotUndoTheRemovalOfAVm) {
  cluster.order_vm(host, 16, Activity::rest, "empty");
  heal();
  old = host.computer().disk.durable();
  host.order_removal("empty");
  while (host.is_removing("empty")) world.run_for(100us);
  reboot_on_old_disk();
}

// Its swap-outs are recorded nowhere, and it objects itself if a page goes back.
class MemoryGuestsDisk : public testing::Test, protected PagingHost {
 protected:
  static constexpr uint32_t kPages = 256;

  MemoryGuestsDisk()
      : PagingHost({.host_nvm_bytes = 4 * kMiB}, 1, kPages, kPages, {.resident_pages = 128}) {
    world.run_for(5s);
  }

  void cut_host_off_from_all() {
    host.computer().etcd.cut_off = true;
    for (PoolServer* server : cluster.pool())
      world.fabric.cut(host.computer().port, server->computer().port);
  }
  void work_for(Duration time) {
    guest(0).behavior.activity = Activity::work;
    world.run_for(time);
    guest(0).behavior.activity = Activity::rest;
    world.run_for(1s);
  }
  void restart_without_marker(std::optional<Image> disk = {}) {
    host.kill();
    host.lose_rollback_marker();
    if (disk) {
      host.computer().disk.restore(std::move(*disk));
      cluster.note_lost_disk(host);
    }
    host.computer().etcd.cut_off = false;
    world.fabric.mend_all();
    host.start();
    heal();
  }
  uint64_t swap_outs() { return host.shard().status().vms(0).swap_outs(); }
};

TEST_F(MemoryGuestsDisk, AGuestRunsOnWhileItsHostReachesNobody) {
  cut_host_off_from_all();
  world.run_for(2s);
  const uint64_t before = swap_outs();
  work_for(3s);
  fill();
  EXPECT_GT(swap_outs(), before + kPages);
}

TEST_F(MemoryGuestsDisk, AGuestThatOutlivesTheMarkerGoesOnWithTheCurrentDisk) {
  const uint64_t id = guest(0).memory().noted_claim().guest;
  cut_host_off_from_all();
  work_for(3s);
  restart_without_marker();
  fill();
  EXPECT_EQ(guest(0).memory().noted_claim().guest, id);
}

TEST_F(MemoryGuestsDisk, AGuestThatOutlivesTheMarkerGetsNoStalePageFromAnOldDisk) {
  const std::shared_ptr<Memory> memory = guest(0).memory().shared_from_this();
  const uint64_t id = memory->noted_claim().guest;
  cut_host_off_from_all();
  Image old = host.computer().disk.durable();
  work_for(3s);
  restart_without_marker(std::move(old));
  guest(0).behavior.activity = Activity::work;
  ASSERT_TRUE(world.run_until([&] { return memory->stopped().has_value(); }, 60s));
  EXPECT_EQ(memory->stopped()->code, Code::lost);
  EXPECT_EQ(memory->noted_claim().guest, id) << "its current pages were freed too";
}

TEST_F(MemoryGuestsDisk, AGuestThatRestedOnAnEmptyDiskGetsEveryPageBackWithItsOwn) {
  work_for(1s);
  // A new pager would otherwise swap some pages out, to keep frames vacant.
  guest(0).set_limits({.entitlement = 200});
  world.run_for(1s);
  host.kill();
  const Image real = host.computer().disk.durable();
  for (const Image& disk : {Image(), real}) {
    host.kill();
    host.computer().disk.restore(disk);
    host.start();
    heal();
    world.run_for(3s);
  }
  fill();
  EXPECT_FALSE(guest(0).memory().stopped());
}

// The copy passes for current, and only the guest can tell that it is not.
TEST_F(MemoryGuestsDisk, AGuestThatRestedOnAnOldCopyGetsEveryPageBackWithItsOwnDisk) {
  const std::shared_ptr<Memory> memory = guest(0).memory().shared_from_this();
  const uint64_t id = memory->noted_claim().guest;
  cut_host_off_from_all();
  Image old = host.computer().disk.durable();
  work_for(3s);
  host.kill();
  Image real = host.computer().disk.durable();
  restart_without_marker(std::move(old));
  world.run_for(3s);
  host.kill();
  host.computer().disk.restore(std::move(real));
  host.start();
  world.run_for(3s);
  ASSERT_TRUE(host.shard().override_start(pb::TRUST_DISK, {})) << host.waiting_for();
  heal();
  world.run_for(3s);
  ASSERT_EQ(memory->noted_claim().guest, id);
  fill();
  EXPECT_FALSE(memory->stopped());
}

// Only the guest knows of its last swap-outs, and the run on the empty disk must not make it
// forget.
TEST_F(MemoryGuestsDisk, AGuestThatRestedOnAnEmptyDiskStillGetsNothingFromAnOldOne) {
  const std::shared_ptr<Memory> memory = guest(0).memory().shared_from_this();
  cut_host_off_from_all();
  Image old = host.computer().disk.durable();
  work_for(3s);
  guest(0).set_limits({.entitlement = 200});
  world.run_for(1s);
  restart_without_marker(Image());
  ASSERT_FALSE(memory->stopped());
  restart_without_marker(std::move(old));
  guest(0).behavior.activity = Activity::work;
  ASSERT_TRUE(world.run_until([&] { return memory->stopped().has_value(); }, 60s));
  EXPECT_EQ(memory->stopped()->code, Code::lost);
}

// The first disk has counted more swap-outs than the guest has heard of, as after a crash. Nothing
// but the guest knows of those on the second disk.
TEST_F(MemoryGuestsDisk, AGuestThatWroteToAnotherDiskGetsNoStalePageFromTheOneThatComesBack) {
  work_for(3s);
  guest(0).set_limits({.entitlement = 200});
  world.run_for(1s);
  host.kill();
  Memory& memory = guest(0).memory();
  const GuestClaim first = memory.noted_claim();
  memory.note_claim({first.guest, first.signature, 1});
  Image real = host.computer().disk.durable();
  restart_without_marker(Image());
  world.run(memory.free({0, kPages}));
  world.run_for(3s);
  cut_host_off_from_all();
  for (PageNo page = 0; page < kPages && swap_outs() == 0; ++page)
    world.run(memory.access(page, draw_content(world.random(), 1)));
  world.run_for(100ms);
  ASSERT_GT(swap_outs(), 0);
  restart_without_marker(std::move(real));
  const std::shared_ptr<Memory> outlives_its_guest = memory.shared_from_this();
  Scope reading;
  reading.spawn([](Memory& saved) -> Task<> {
    PageNo page = 0;
    while (!saved.is_saved(page)) ++page;
    co_await saved.access(page, std::nullopt);
    ADD_FAILURE() << "it is given a page that only the other disk had";
  }(memory));
  ASSERT_TRUE(world.run_until([&] { return memory.stopped().has_value(); }, 60s));
  EXPECT_EQ(memory.stopped()->code, Code::lost);
}

// The guest is away while its host recovers, so the copy does not name it. Later it overwrites a
// pool page, of which nothing but the guest keeps a count.
TEST(RecoveredDisk, AnEarlyCopyOfItIsRefusedToAGuestThatHasSwappedOutSince) {
  Script script;
  const auto cache = [&]() -> SwapCache& {
    return dynamic_cast<CheckedSpace&>(*script.vm().space()).memory_backend().cache;
  };
  const std::vector<PageNo> pages = script.pages_where(&PageLocation::is_stored);
  for (const PageNo page : pages) ASSERT_TRUE(script.free(page));
  script.vm().space()->record_as_memory();
  ASSERT_TRUE(cache().accept_guest({}));
  ASSERT_EQ(script.write_all(pages), pages.size());
  script.note_pages_settled_in_pool();
  GuestClaim claim = cache().claim();
  script.replace_disk(script.host);
  ASSERT_TRUE(script.host_comes_back());
  script.heal();

  const Image early = script.host.computer().disk.durable();
  ASSERT_TRUE(cache().accept_guest(claim));
  cache().note_guest_checks_versions();
  ASSERT_TRUE(script.world.run(script.write(script.pages_where(&PageLocation::in_pool).front())));
  claim = cache().claim();
  script.replace_disk(script.host, early);
  ASSERT_TRUE(script.host_comes_back());
  ASSERT_FALSE(script.pages_where(&PageLocation::in_pool).empty());
  EXPECT_FALSE(cache().accept_guest(claim));
}

// A stranger attaches before its predecessor's pages are freed. It says that every page is saved,
// before it attaches and again afterwards, and makes up a claim.
class NewGuest : public testing::TestWithParam<bool>, protected Script {};
INSTANTIATE_TEST_SUITE_P(AfterARecovery, NewGuest, testing::Bool());

TEST_P(NewGuest, GetsNoPageOfAnEarlierOneWhateverItsNotesSay) {
  const auto backend = [this] {
    return dynamic_cast<CheckedSpace&>(*vm().space()).memory_backend();
  };
  const PageNo page = pages_where(&PageLocation::in_pool).front();
  if (GetParam()) {
    replace_disk(host);
    ASSERT_TRUE(host_comes_back());
    heal();
  }
  cluster.end_fault_free_period();
  // The pages can be read, but not freed, since no two nodes can take a catalog.
  withhold(*this, Withheld::records);
  vm().space()->record_as_memory();
  for (const bool can_free : {false, true}) {
    Loop& daemon = host.computer().process;
    const uint32_t pages = vm().model.pages.size();
    const auto memory = std::make_shared<Memory>(world, daemon, pages, pages, true);
    memory->note_claim({.guest = 1, .signature = 1});
    memory->set_saved(page, true);
    const Pager pager(daemon, backend(), *memory, {.entitlement = pages});
    world.run_for(1ms);
    memory->set_saved(page, true);
    Scope reading;
    reading.spawn([](Memory& guest, PageNo wanted) -> Task<> {
      EXPECT_EQ(co_await guest.access(wanted, {}), kZeros);
    }(*memory, page));
    if (can_free) withhold(*this, Withheld::nothing);
    world.run_for(20s);
    EXPECT_EQ(memory->stopped().has_value(), can_free);
  }
}

// A pool of two loses etcd, and then a guest with pages in the pool makes way for a new one.
class NewGuestWithoutEtcd : public testing::Test, protected PagingHost {
 protected:
  static constexpr uint32_t kPages = 500;

  NewGuestWithoutEtcd()
      : PagingHost({.pool_nodes = 2, .dram_bytes = 0, .pool_nvm_bytes = 4 * kMiB}, 1, kPages,
                   kPages, {.resident_pages = 64}) {
    world.run_for(5s);
    cluster.end_fault_free_period();
  }

  pb::VmStatus status() { return host.shard().status().vms(0); }
  void replace_guest() {
    ASSERT_GT(status().pool_pages(), 0);
    const uint64_t before = status().swap_outs();
    world.etcd.down = true;
    guest(0).replace_guest();
    guest(0).behavior.activity = Activity::work;
    ASSERT_TRUE(world.run_until([&] { return status().swap_outs() > before + 64; }, 30s));
    guest(0).behavior.activity = Activity::rest;
    EXPECT_EQ(status().pool_pages(), 0);
  }
};

TEST_F(NewGuestWithoutEtcd, SwapsOutAlthoughItsPredecessorHadPoolPages) {
  replace_guest();
  world.etcd.down = false;
  heal();
  fill();
}

// The catalog that freed the pages is lost without a trace, so the recovery finds them again.
TEST_F(NewGuestWithoutEtcd, IsRefusedThePagesThatALostCatalogHadFreed) {
  const GuestClaim former = guest(0).memory().noted_claim();
  world.etcd.down = true;
  std::map<Node*, Image> disks = {{&host, {}}};
  for (PoolServer* server : cluster.pool()) disks[server] = server->computer().disk.durable();
  replace_guest();
  const GuestClaim claim = guest(0).memory().noted_claim();
  ASSERT_NE(claim.guest, former.guest);
  const std::shared_ptr<Memory> memory = guest(0).shared_memory();
  host.kill();
  host.lose_rollback_marker();
  for (Node* each : cluster.nodes()) {
    if (each != &host) each->lose_power();
    each->computer().disk.restore(disks.at(each));
    cluster.note_lost_disk(*each);
  }
  world.etcd.down = false;
  for (Node* each : cluster.nodes()) each->start();
  ASSERT_TRUE(world.run_until([&] { return host.serving(); }, 30s));
  guest(0).behavior.activity = Activity::work;
  ASSERT_TRUE(world.run_until([&] { return memory->stopped().has_value(); }, 60s));
  EXPECT_EQ(memory->stopped()->code, Code::lost);
}

TEST(FormerGuest, GetsNoPageOfItsSuccessorAfterARecovery) {
  Script script;
  const auto backend = [&] {
    return dynamic_cast<CheckedSpace&>(*script.vm().space()).unchecked();
  };
  const std::vector<PageNo> pages = script.pages_where(&PageLocation::is_stored);
  for (const PageNo page : pages) ASSERT_TRUE(script.free(page));
  script.vm().space()->record_as_memory();
  ASSERT_TRUE(backend().cache.accept_guest({}));
  const GuestClaim former = backend().cache.claim();
  ASSERT_TRUE(backend().cache.accept_guest({}));
  ASSERT_EQ(script.write_all(pages), pages.size());
  script.note_pages_settled_in_pool();
  script.replace_disk(script.host);
  ASSERT_TRUE(script.host_comes_back());
  ASSERT_TRUE(backend().cache.accept_guest(former));
  ASSERT_FALSE(script.pages_where(&PageLocation::in_pool).empty());
  for (const PageNo page : pages) {
    ASSERT_TRUE(
        failed_with(script.world.run(backend().space.swap_in(page, Need::read)), Code::lost))
        << "a former guest is given its successor's pages";
  }
}

// The guest is away while its host starts on a disk from before its last swap-out, of which no
// other node has heard, and then loses that disk too. Without that swap-out it keeps its pages.
TEST(AbsentGuest, GetsNoPageOfAnOldDiskThroughRecoveries) {
  for (const bool swaps_out : {false, true}) {
    Script script;
    const auto cache = [&]() -> SwapCache& {
      return dynamic_cast<CheckedSpace&>(*script.vm().space()).memory_backend().cache;
    };
    const std::vector<PageNo> pages = script.pages_where(&PageLocation::is_stored);
    for (const PageNo page : pages) ASSERT_TRUE(script.free(page));
    script.vm().space()->record_as_memory();
    ASSERT_TRUE(cache().accept_guest({}));
    ASSERT_EQ(script.write_all(pages), pages.size());
    script.note_pages_settled_in_pool();

    const Image old = script.host.computer().disk.durable();
    script.cut_host_off_both_ways();
    script.host.computer().etcd.cut_off = true;
    if (swaps_out)
      ASSERT_TRUE(script.world.run(script.write(script.pages_where(&PageLocation::is_local)[0])));
    const GuestClaim claim = cache().claim();
    script.replace_disk(script.host, old);
    script.world.fabric.mend_all();
    script.host.computer().etcd.cut_off = false;
    ASSERT_TRUE(script.host_comes_back());
    ASSERT_FALSE(script.pages_where(&PageLocation::is_local).empty());
    for (int losses = 0; losses < 2; ++losses) {
      script.replace_disk(script.host);
      ASSERT_TRUE(script.host_comes_back());
      script.world.run_for(1s);
    }
    ASSERT_FALSE(script.pages_where(&PageLocation::in_pool).empty());
    EXPECT_EQ(cache().accept_guest(claim), !swaps_out);
  }
}

}  // namespace
}  // namespace tierswap::sim
