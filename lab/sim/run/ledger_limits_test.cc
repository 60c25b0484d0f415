// Where the ledger's rules still cost a page, an order or a wait. Most are known bugs.
#include "sim/run/test_known_bug.h"
#include "sim/run/test_story.h"

namespace tierswap::sim {
namespace {

constexpr auto kRefused = "the write is not saved";

struct Outage : Story {
  explicit Outage(uint32_t pool_nodes, bool has_external_etcd = false)
      : Story(/*seed=*/1, pool_nodes, has_external_etcd) {
    spdlog::set_level(spdlog::level::critical);
  }

  // The witnesses come first.
  std::vector<PoolActor*> pool_by_role() {
    pb::LedgerRoot root;
    root.ParseFromString(world.run(registry.disk("host/0"))->ledger_root());
    std::vector<PoolActor*> nodes;
    for (const pb::Witness& witness : root.set().witnesses())
      nodes.push_back(&pool[witness.node()]);
    for (PoolActor& node : pool) {
      if (std::ranges::count(nodes, &node) == 0) nodes.push_back(&node);
    }
    return nodes;
  }
  PageNo page_that(bool (PageLocation::*is)() const) {
    PageNo page = 0;
    while (!(host.daemon->location_of(VmId{host.vm->space().spec().id()}, page).*is)()) ++page;
    return page;
  }
  // It tries for a minute.
  bool saves(PageNo page) {
    const std::set<uint64_t> before = pages[page].may_hold;
    for (const Time end = world.now() + 60s; world.now() < end; world.run_for(1s)) {
      begin_change(host, page, /*frees=*/false);
      await_answers();
      if (!pages[page].is_changing && pages[page].may_hold != before) return true;
    }
    return false;
  }
  bool saves_a_local_page() { return saves(page_that(&PageLocation::is_local)); }

  void put_host_disk(Image image) {
    host.lose_power();
    host.computer.disk.restore(std::move(image));
    note_other_host_disk();
  }
  void drain(PoolActor& node) {
    const pb::PoolMember member =
        world.run(registry.pool_members())->at(std::to_underlying(node.id));
    ASSERT_TRUE(world.run(registry.put_draining(member)));
    world.run_for(40s);
    ASSERT_EQ(node.daemon->status().state(), pb::PoolMember::LEFT);
  }

  testing::AssertionResult comes_up() {
    start(host);
    if (world.run_until([&] { return takes_clients(host); }, 120s))
      return testing::AssertionSuccess();
    return testing::AssertionFailure()
           << "the host waits for " << host.daemon->status().waiting_for();
  }
  void expect_every_page() {
    ASSERT_TRUE(comes_up());
    read_all(host);
  }

  HostActor& host = hosts[0];
  Computer admin{world, "admin"};
  Registry registry{admin.etcd};
};

// Nodes 0 and 2 record a write. Node 0 goes back by a moment, with the host. Node 2 drains and runs
// on.
void drain_the_only_record(Outage& run) {
  run.world.fabric.cut(run.host.computer.port, run.pool[1].computer.port);
  run.host.computer.etcd.cut_off = run.pool[0].computer.etcd.cut_off = true;
  const Image hosts_disk = run.host.computer.disk.durable();
  const Image nodes_disk = run.pool[0].computer.disk.durable();
  ASSERT_TRUE(run.saves_a_local_page());
  run.put_host_disk(hosts_disk);
  run.pool[0].lose_power();
  run.pool[0].computer.disk.restore(nodes_disk);
  run.host.computer.etcd.cut_off = run.pool[0].computer.etcd.cut_off = false;
  run.world.fabric.mend_all();
  run.pool[0].start();
  run.drain(run.pool[2]);
}

TEST(LedgerLimits, ADrainedWitnessStillExposesAnOldDisk) {
  Outage run(3);
  drain_the_only_record(run);
  run.pool[2].computer.port.extra_latency = 30ms;
  run.expect_every_page();
}

TEST(LedgerLimits, NorIsItsRecordLostIfItIsSwitchedOff) {
  Outage run(3);
  drain_the_only_record(run);
  run.pool[2].kill();
  run.expect_every_page();
}

// Three witnesses record a write, and etcd does not. All three drain and are switched off.
TEST(LedgerLimits, DrainedWitnessesPassTheirRecordOn) {
  for (const size_t drains : {3, 5}) {
    Outage run(drains + 3);
    const std::vector<PoolActor*> nodes = run.pool_by_role();
    for (PoolActor* node : nodes | std::views::drop(3))
      run.world.fabric.cut(run.host.computer.port, node->computer.port);
    run.host.computer.etcd.cut_off = true;
    const Image old = run.host.computer.disk.durable();
    ASSERT_TRUE(run.saves_a_local_page());
    run.put_host_disk(old);
    run.host.computer.etcd.cut_off = false;
    run.world.fabric.mend_all();
    for (PoolActor* node : nodes | std::views::take(drains)) {
      run.drain(*node);
      node->kill();
    }
    for (PoolActor* node : nodes | std::views::drop(drains)) {
      node->lose_power();
      node->start();
    }
    if (!run.comes_up()) ASSERT_TRUE(run.host.daemon->override_start(pb::TRUST_CATALOG));
    run.expect_every_page();
  }
}

// Three witnesses record a drop. Two lose their disks, and the third goes back by a moment.
TEST(LedgerLimits, ARebootedWitnessIsNotBelievedBesideALostMajority) {
  Outage run(3);
  run.world.etcd.down = true;
  const Image nodes_disk = run.pool[2].computer.disk.durable();
  ASSERT_TRUE(run.saves(run.page_that(&PageLocation::in_pool)));
  run.put_host_disk({});
  for (PoolActor& node : run.pool) {
    node.lose_power();
    node.computer.disk.restore(&node == &run.pool[2] ? nodes_disk : Image());
    node.start();
  }
  run.world.etcd.down = false;
  ASSERT_FALSE(run.comes_up()) << "it goes by a catalog from before the overwrite";
  EXPECT_EQ(run.host.daemon->status().remedy(), pb::DISCARD_PAGES);
}

// The pool has had no fault, and no page has changed since the backup.
TEST(LedgerLimits, TheSafeWayOutOfARestoreKeepsASwapDisksPoolPages) {
  expect_known_bug("K3", "page [0-9]+ is lost", [] {
    Outage run(3);
    run.put_host_disk({});
    run.world.etcd.restore(run.world.etcd.keys);
    if (!run.comes_up())
      ASSERT_TRUE(run.host.daemon->override_start(run.host.daemon->status().remedy()));
    run.expect_every_page();
  });
}

TEST(LedgerLimits, AHostStartsAfterAGeneralPowerCutThatKillsOnePoolNode) {
  expect_known_bug("K16", "the host waits for .*pool/2", [] {
    Outage run(3);
    run.host.lose_power();
    for (PoolActor& node : run.pool) node.lose_power();
    run.world.etcd.begin_era(EraCause::cold_start);
    for (const size_t i : {0, 1}) run.pool[i].start();
    run.expect_every_page();
  });
}

// The audit's `witness_of_five_goes_back`. Three witnesses record a write while etcd is down. One
// of them and the host reboot on old disks, and etcd makes a cold start.
struct WitnessGoesBack : Outage {
  WitnessGoesBack() : Outage(5) {
    const std::vector<PoolActor*> nodes = pool_by_role();
    world.etcd.down = true;
    for (const size_t i : {3, 4}) nodes[i]->kill();
    const Image hosts_disk = host.computer.disk.durable();
    const Image nodes_disk = nodes[0]->computer.disk.durable();
    EXPECT_TRUE(saves_a_local_page());
    put_host_disk(hosts_disk);
    nodes[0]->lose_power();
    nodes[0]->computer.disk.restore(nodes_disk);
    world.etcd.down = false;
    world.etcd.begin_era(EraCause::cold_start);
    for (PoolActor& node : pool) node.start();
  }
};

TEST(LedgerLimits, AHostRecoversAfterAColdStartIfThreeWitnessesOfFourVouch) {
  WitnessGoesBack().expect_every_page();
}

TEST(LedgerLimits, ButNotIfTheFifthNodeHasRebootedToo) {
  WitnessGoesBack run;
  PoolActor& fifth = *run.pool_by_role()[4];
  fifth.lose_power();
  fifth.start();
  ASSERT_FALSE(run.comes_up());
  EXPECT_EQ(run.host.daemon->status().remedy(), pb::DISCARD_PAGES);
}

// The fifth node has lost nothing, but no evidence shows that. The test above demands the wait.
TEST(LedgerLimits, ThatRebootCostsNoOrder) {
  expect_known_bug("K17", "the host waits for an operator", [] {
    WitnessGoesBack run;
    PoolActor& fifth = *run.pool_by_role()[4];
    fifth.lose_power();
    fifth.start();
    run.expect_every_page();
  });
}

TEST(LedgerLimits, TrustingTheCatalogAfterThatColdStartReturnsEveryPoolPage) {
  WitnessGoesBack run;
  ASSERT_GT(std::ranges::count(run.pages, false, &Story::Page::may_be_lost), 100);
  if (!run.comes_up()) ASSERT_TRUE(run.host.daemon->override_start(pb::TRUST_CATALOG));
  run.expect_every_page();
  for (PageNo page = 0; page < Story::kPages && !HasFailure(); ++page) {
    if (!run.pages[page].may_be_lost)
      EXPECT_TRUE(run.world.run(run.host.vm->space().swap_in(page, Need::read)));
  }
}

TEST(LedgerLimits, AHostStartsAfterMostOfItsWitnessesHaveDrained) {
  Outage run(6);
  const std::vector<PoolActor*> nodes = run.pool_by_role();
  run.host.lose_power();
  for (const size_t i : {0, 1, 2}) run.drain(*nodes[i]);
  run.expect_every_page();
}

TEST(LedgerLimits, ARollCallNeedsNoOrderAfterTwoWitnessesHaveDrained) {
  for (const bool is_down : {true, false}) {
    Outage run(5);
    const std::vector<PoolActor*> nodes = run.pool_by_role();
    if (is_down) run.host.kill();
    run.host.computer.etcd.cut_off = true;
    for (const size_t i : {0, 1}) {
      run.drain(*nodes[i]);
      nodes[i]->kill();
    }
    run.world.etcd.begin_era(EraCause::cold_start);
    run.host.computer.etcd.cut_off = false;
    ASSERT_NO_FATAL_FAILURE(run.expect_every_page());
    EXPECT_TRUE(run.saves_a_local_page()) << kRefused;
  }
}

TEST(LedgerLimits, WithAnExternalEtcdAHostRebootsBesideOneDeadWitness) {
  expect_known_bug("K19", "the host waits for .*pool/3", [] {
    Outage run(4, /*has_external_etcd=*/true);
    run.pool[3].lose_power();
    run.world.run_for(60s);
    run.host.lose_power();
    run.expect_every_page();
  });
}

TEST(LedgerLimits, ASwapDiskOutlastsAColdStartOfEtcdBesideHalfAPoolOfTwo) {
  Outage run(2);
  run.pool[1].lose_power();
  ASSERT_TRUE(run.saves_a_local_page());
  run.world.etcd.begin_era(EraCause::cold_start);
  run.world.run_for(40s);
  EXPECT_TRUE(run.saves_a_local_page()) << kRefused;
}

TEST(LedgerLimits, ASwapDiskOutlastsARebootOfEtcdAndOneWitnessBesideADeadOne) {
  expect_known_bug("Z15", kRefused, [] {
    Outage run(3);
    run.pool[2].lose_power();
    ASSERT_TRUE(run.saves_a_local_page());
    run.pool[0].lose_power();
    run.world.etcd.begin_era(EraCause::cold_start);
    run.pool[0].start();
    run.world.run_for(5s);
    EXPECT_TRUE(run.saves_a_local_page()) << kRefused;
  });
}

TEST(LedgerLimits, ThreePoolNodesOfFiveRecordAWriteWithoutEtcd) {
  expect_known_bug("K45", kRefused, [] {
    Outage run(5);
    const std::vector<PoolActor*> nodes = run.pool_by_role();
    run.world.etcd.down = true;
    for (const size_t i : {0, 1}) nodes[i]->kill();
    run.world.run_for(5s);
    EXPECT_TRUE(run.saves_a_local_page()) << kRefused;
  });
}

// A change that closely follows another is committed without asking who is in reach.
TEST(LedgerLimits, AnOverwriteThatIsInFlightWhenEtcdFailsIsAnswered) {
  expect_known_bug("K26", "neither saved nor refused", [] {
    Outage run(2);
    ASSERT_TRUE(run.saves(run.page_that(&PageLocation::in_pool)));
    const PageNo page = run.page_that(&PageLocation::in_pool);
    run.begin_change(run.host, page, /*frees=*/false);
    run.world.etcd.down = true;
    run.world.run_for(120s);
    EXPECT_FALSE(run.pages[page].is_changing) << "it is neither saved nor refused";
  });
}

}  // namespace
}  // namespace tierswap::sim
