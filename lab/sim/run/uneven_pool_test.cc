// A pool in which only one node has room. A segment needs room on two nodes, so
// no write fits until segments have been moved. That must take less time than a write may wait.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "host/store/local_log.h"
#include "sim/faults/faults.h"
#include "sim/run/simulation.h"
#include "sim/run/test_known_bug.h"

namespace tierswap::sim {
namespace {

struct UnevenPool : Simulation {
  explicit UnevenPool(const Plan& plan) : Simulation(1, plan) {
    spdlog::set_level(spdlog::level::critical);
    for (Node* node : cluster.nodes()) node->start();
    heal();
  }

  void add_vm(Host& host, uint32_t pages) {
    pb::VmSpec spec;
    spec.set_name(fmt::format("vm{}", host.id()));
    spec.set_size_bytes(pages * kPageSize);
    spec.set_quota_bytes(pages * kPageSize);
    host.order_vm(spec, {});
    heal();
    ensure(host.tenants.size() == 1, "the VM is admitted");
  }

  // Writes pages that do not compress, from `first` on, until one is refused or the VM is full.
  // Returns the page at which it stopped.
  PageNo write_from(Host& host, PageNo first) {
    Tenant& vm = host.tenants.begin()->second;
    for (PageNo page = first; page < vm.model.pages.size(); ++page) {
      const Time deadline = host.computer().process.now() + kJudgedWait;
      const PackedPage packed = pack(contents_of(draw_content(world.random(), 1)));
      if (!world.run(vm.space()->swap_out(page, packed, deadline))) return page;
    }
    return vm.model.pages.size();
  }

  // Returns the disk that was taken out. The model is not told, so it excuses no loss.
  Image swap_disk(Host& host, Image other) {
    host.lose_power();
    Image taken = host.computer().disk.durable();
    host.computer().disk.restore(std::move(other));
    host.disk_was_swapped = true;
    host.start();
    EXPECT_TRUE(world.run_until([&] { return host.serving(); }, 20s));
    return taken;
  }

  Host& first = cluster.hosts.front();
  Host& second = cluster.hosts.back();
};

TEST(UnevenHosts, AHostThatHasRoomAgainLeavesThePoolToOneThatHasNone) {
  UnevenPool pool({.hosts = 2, .host_nvm_bytes = 4 * kMiB, .overbook = 4});
  pool.add_vm(pool.first, 1100);
  pool.add_vm(pool.second, 1250);
  ASSERT_EQ(pool.write_from(pool.first, 0), 1100);
  pool.world.run_for(2s);
  Tenant& idle = pool.first.tenants.begin()->second;
  for (PageNo page = 0; page < 1100; ++page) {
    if (!pool.first.shard().location_of(idle.model.id(), page).is_local()) continue;
    ASSERT_TRUE(pool.world.run(idle.space()->free({page, 1}, kNever)));
  }
  EXPECT_EQ(pool.write_from(pool.second, 0), 1250);
  EXPECT_GT(pool.first.shard().status().promoted_bytes(), 0);
  pool.read_everything();
}

// The first run finds the tick at which the first take-back is done. The others lose the disk
// shortly before it.
TEST(UnevenHosts, APageThatIsBeingTakenBackDoesNotCountAsInThePool) {
  constexpr Duration kTick = 1ms;
  int done_at = 0;
  for (const int early : {0, 1, 10, 50}) {
    UnevenPool pool({.hosts = 2, .host_nvm_bytes = 4 * kMiB, .overbook = 4});
    Host& host = pool.first;
    pool.add_vm(host, 1100);
    pool.add_vm(pool.second, 1250);
    ASSERT_EQ(pool.write_from(host, 0), 1100);
    pool.world.run_for(2s);
    Tenant& idle = host.tenants.begin()->second;
    std::vector<PageNo> pages;
    for (PageNo page = 0; page < 1100; ++page) {
      if (host.shard().location_of(idle.model.id(), page).in_pool()) {
        pages.push_back(page);
      } else {
        ASSERT_TRUE(pool.world.run(idle.space()->free({page, 1}, kNever)));
      }
    }
    pool.cluster.end_fault_free_period();
    Disk& disk = host.computer().disk;
    const Duration usual = std::exchange(disk.write_latency, 20ms);

    std::optional<int64_t> counted;
    std::function<void(int)> watch = [&](int tick) {
      const pb::ShardStatus status = host.shard().status();
      if (early == 0 ? status.promoted_bytes() == 0 : tick < done_at - early)
        return (void)pool.world.loop.at(pool.world.now() + kTick, [&, tick] { watch(tick + 1); });
      if (early == 0) done_at = tick;
      counted = status.vms(0).pool_pages();
      host.lose_power();
      disk.restore({});
      pool.cluster.note_lost_disk(host);
    };
    watch(0);
    pool.write_from(pool.second, 0);
    ASSERT_TRUE(pool.world.run_until([&] { return counted.has_value(); }, 20s));
    disk.write_latency = usual;
    host.start();
    pool.heal();
    const auto survives = [&](PageNo page) {
      return host.shard().location_of(idle.model.id(), page).is_stored();
    };
    EXPECT_GE(std::ranges::count_if(pages, survives), *counted) << early;
  }
}

TEST(UnevenHosts, AStartOnAnEmptyDiskByMistakeTakesNoPageOutOfAFullPool) {
  UnevenPool pool({.hosts = 2, .host_nvm_bytes = 2 * kMiB, .overbook = 4});
  Host& host = pool.first;
  pool.add_vm(host, 700);
  pool.add_vm(pool.second, 1250);
  ASSERT_EQ(pool.write_from(host, 0), 700);
  ASSERT_LT(pool.write_from(pool.second, 0), 1250);
  pool.world.run_for(5s);
  const auto pages_in_pool = [&] { return host.shard().status().vms(0).pool_pages(); };
  const auto swap_disk = [&](Image other) {
    host.lose_power();
    Image taken = host.computer().disk.durable();
    host.computer().disk.restore(std::move(other));
    host.disk_was_swapped = true;
    pool.cluster.note_lost_disk(host);
    host.start();
    EXPECT_TRUE(pool.world.run_until([&] { return host.serving(); }, 20s));
    return taken;
  };
  const uint64_t before = pages_in_pool();
  Image real = swap_disk({});
  ASSERT_EQ(pages_in_pool(), before);
  pool.write_from(pool.second, 0);  // Its neighbour still wants room.
  pool.world.run_for(5s);
  swap_disk(std::move(real));
  EXPECT_EQ(pages_in_pool(), before) << "pool pages were lost with the empty disk";
}

// No catalog lists the pages whose overwrite was waiting, so the other run takes them for garbage.
TEST(UnevenHosts, AFullPoolCostsNoPageOfTheDiskThatComesBack) {
  UnevenPool pool({.hosts = 2, .host_nvm_bytes = 2 * kMiB, .overbook = 4});
  Host& host = pool.first;
  pool.add_vm(host, 700);
  pool.add_vm(pool.second, 1250);
  ASSERT_EQ(pool.write_from(host, 0), 700);
  pool.world.run_for(5s);
  Tenant& vm = host.tenants.begin()->second;
  std::vector<PageNo> overwritten;
  for (PageNo page = 0; page < 700; ++page) {
    if (!host.shard().location_of(vm.model.id(), page).in_pool()) continue;
    if (page % 3 == 1) overwritten.push_back(page);
    if (page % 3 == 0) ASSERT_TRUE(pool.world.run(vm.space()->free({page, 1}, kNever)));
  }
  for (PoolServer* server : pool.cluster.pool())
    pool.world.fabric.cut(server->computer().port, host.computer().port);
  {
    Scope writing;
    for (const PageNo page : overwritten) {
      const PackedPage packed = pack(contents_of(draw_content(pool.world.random(), 1)));
      writing.spawn([](Task<Result<>> write) -> Task<> {
        co_await std::move(write);
      }(vm.space()->swap_out(page, packed, kNever)));
    }
    pool.world.run_for(5ms);
  }
  host.kill();
  pool.world.fabric.mend_all();
  Image real = pool.swap_disk(host, {});
  ASSERT_TRUE(host.shard().location_of(vm.model.id(), overwritten.front()).is_lost());
  ASSERT_LT(pool.write_from(pool.second, 0), 1250);
  pool.world.run_for(10s);
  pool.swap_disk(host, std::move(real));
  pool.read_everything();
}

// The copy has room to spare, and may have a hole among its local records.
TEST(UnevenHosts, ARestartedHostTakesPagesBackOnlyAfterItsFirstChange) {
  for (const auto [has_hole, changes] : {std::pair{true, false}, {false, false}, {false, true}}) {
    UnevenPool pool({.hosts = 2, .host_nvm_bytes = 4 * kMiB, .overbook = 4});
    Host& host = pool.first;
    pool.add_vm(host, 1100);
    pool.add_vm(pool.second, 1250);
    ASSERT_EQ(pool.write_from(host, 0), 1100);
    pool.world.run_for(2s);
    Tenant& vm = host.tenants.begin()->second;
    for (PageNo page = 0; page < 1090; ++page) {
      if (!host.shard().location_of(vm.model.id(), page).is_local()) continue;
      ASSERT_TRUE(pool.world.run(vm.space()->free({page, 1}, kNever)));
    }
    pool.world.run_for(2s);
    const PageLocation kept = host.shard().location_of(vm.model.id(), 1099);
    ASSERT_TRUE(kept.is_local());
    host.lose_power();
    Disk& disk = host.computer().disk;
    Image original = disk.durable();
    const uint64_t offset = Extents::kFirstOffset + kept.offset() +
                            std::to_underlying(kept.extent()) * host_extent_bytes(4 * kMiB);
    if (has_hole) disk.spoil(round_up(offset, kSectorSize), kSectorSize, Damage::zeros);
    host.start();
    pool.heal();
    if (changes) ASSERT_TRUE(pool.world.run(vm.space()->free({1099, 1}, kNever)));
    const bool is_refused = pool.write_from(pool.second, 0) < 1250;
    const bool has_taken_back = host.shard().status().promoted_bytes() > 0;
    if (!changes) pool.swap_disk(host, std::move(original));
    pool.read_everything();
    EXPECT_EQ(has_taken_back, changes);
    EXPECT_EQ(is_refused, !changes);
  }
}

// It runs on its own disk, but cannot know that.
TEST(UnevenHosts, AnIdleHostWhoseDaemonHasRestartedLeavesThePoolToOneWithNoRoom) {
  expect_known_bug("N942", "its neighbour is refused", [] {
    UnevenPool pool({.hosts = 2, .host_nvm_bytes = 4 * kMiB, .overbook = 4});
    Host& host = pool.first;
    pool.add_vm(host, 1100);
    pool.add_vm(pool.second, 1250);
    ASSERT_EQ(pool.write_from(host, 0), 1100);
    pool.world.run_for(2s);
    Tenant& vm = host.tenants.begin()->second;
    for (PageNo page = 0; page < 1090; ++page) {
      if (!host.shard().location_of(vm.model.id(), page).is_local()) continue;
      ASSERT_TRUE(pool.world.run(vm.space()->free({page, 1}, kNever)));
    }
    pool.world.run_for(2s);
    host.kill();
    host.start();
    pool.heal();
    const bool is_refused = pool.write_from(pool.second, 0) < 1250;
    pool.read_everything();
    EXPECT_FALSE(is_refused) << "its neighbour is refused";
  });
}

// The idle host last heard from the new node while that was empty, and repair has filled it since.
TEST(UnevenHosts, AnIdleHostGivesUpItsGarbageOnceRepairHasFilledAnEmptyNode) {
  UnevenPool pool({.hosts = 2, .overbook = 4});
  pool.add_vm(pool.first, 740);
  pool.add_vm(pool.second, 300);
  ASSERT_EQ(pool.write_from(pool.first, 0), 740);

  pool.cluster.end_fault_free_period();
  PoolServer& emptied = *pool.cluster.pool().back();
  wipe(pool.cluster, emptied);
  for (PoolServer* other : pool.cluster.pool())
    pool.world.fabric.cut(other->computer().port, emptied.computer().port);
  emptied.start();
  pool.first.kill();
  pool.first.start();
  pool.world.run_for(1500ms);
  pool.world.fabric.mend_all();
  pool.heal();

  Tenant& idle = pool.first.tenants.begin()->second;
  for (PageNo page = 0; page < 740; page += 3)
    ASSERT_TRUE(pool.world.run(idle.space()->free({page, 1}, kNever)));
  EXPECT_EQ(pool.write_from(pool.second, 0), 300);
}

// Found by seed 204928 of commit a895e45.
TEST(RoomOnOneNode, ANodeThatJoinsANearlyFullPoolIsUsedInTime) {
  UnevenPool pool({.hosts = 2, .pool_nvm_bytes = 1856 * kKiB, .overbook = 3});
  pool.add_vm(pool.first, 550);
  pool.add_vm(pool.second, 320);
  ASSERT_EQ(pool.write_from(pool.first, 0), 550);

  pool.cluster.end_fault_free_period();
  pool.cluster.add_pool_node().start();
  pool.heal();
  pool.fill();
  EXPECT_TRUE(std::ranges::all_of(pool.second.tenants.begin()->second.model.pages,
                                  &VmModel::Page::is_surely_stored));
}

// Found by seed 7312192 of commit a895e45.
TEST(RoomOnOneNode, AQuotaIsBackedOnceANodeHasReturnedEmptyToARepairedPool) {
  UnevenPool pool({.hosts = 2,
                   .pool_nodes = 4,
                   .pool_nvm_bytes = 1536 * kKiB,
                   .overbook = 2,
                   .first_host_overbooks = false});
  pool.add_vm(pool.first, 480);
  pool.add_vm(pool.second, 480);
  pool.write_from(pool.second, 0);

  pool.cluster.end_fault_free_period();
  PoolServer& emptied = *pool.cluster.pool().back();
  wipe(pool.cluster, emptied);
  pool.world.run_for(15s);
  const PageNo refused = pool.write_from(pool.first, 0);
  emptied.start();
  pool.heal();
  EXPECT_EQ(pool.write_from(pool.first, refused), 480);
}

}  // namespace
}  // namespace tierswap::sim
