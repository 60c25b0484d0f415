#include "host/recovery/verdict.h"

#include <gtest/gtest.h>

#include "format/serial.h"

namespace tierswap {
namespace {

using enum Verdict::Action;
using Doubt = Verdict::Doubt;

CommitCounter unchanged(uint32_t incarnation, uint64_t commits, CommitCounter since) {
  CommitCounter counter{incarnation, commits};
  counter.set_unchanged_since(since);
  return counter;
}

// A host that has rebooted on its own disk, at commit 2.100. Nodes 0 to 3 of five are its
// witnesses, and have that head. The root lags at 2.90.
struct Scene : Evidence {
  Scene() {
    machine = {.id = MachineId{1}, .boot = BootId{1}};
    disk = {.counter = {2, 100}, .has_vms = true};
    disk.state.set_boot(1);
    pb::LedgerRoot& root = etcd.emplace().root;
    root.set_epoch(std::to_underlying(make_epoch(2, 1)));
    root.set_machine(1);
    root.set_boot(1);
    *root.mutable_head() = head({2, 90});
    for (uint32_t node = 0; node < 5; ++node) {
      Answer& answer = members[PoolNodeId{node}].emplace();
      answer.witness.set_node(node);
      answer.witness.set_boot(1);
      answer.witness.set_disk(1);
      if (node == 4) continue;
      *root.mutable_set()->add_witnesses() = answer.witness;
      answer.head = head({2, 100});
      answer.catalog = decode(answer.head.catalog());
      answer.has_manifest = true;
    }
  }

  static pb::LedgerHead head(CommitCounter counter, bool is_open_ended = false) {
    const Epoch epoch = make_epoch(counter.incarnation, 1);
    pb::LedgerHead head;
    counter.machine = MachineId{1};
    *head.mutable_number() = encode(Serial{epoch, counter.commits});
    *head.mutable_counter() = encode(counter);
    *head.mutable_catalog() = *head.mutable_catalog_floor() = encode(Serial{epoch, 1});
    head.mutable_witness_set();
    head.set_boot(1);
    head.set_is_open_ended(is_open_ended);
    return head;
  }

  Scene& on(std::initializer_list<uint32_t> nodes, const std::function<void(Answer&)>& change) {
    for (const uint32_t node : nodes) change(*members[PoolNodeId{node}]);
    return *this;
  }
  Scene& with(const std::function<void(Scene&)>& change) { return change(*this), *this; }

  Scene& silent(std::initializer_list<uint32_t> nodes) {
    for (const uint32_t node : nodes) members[PoolNodeId{node}].reset();
    return *this;
  }
  Scene& gone(std::initializer_list<uint32_t> nodes) {
    for (const uint32_t node : nodes) left.insert(members.extract(PoolNodeId{node}).key());
    return *this;
  }
  Scene& rebooted(std::initializer_list<uint32_t> nodes) {
    return on(nodes, [](Answer& it) { it.witness.set_boot(2); });
  }
  Scene& emptied(std::initializer_list<uint32_t> nodes) {
    return rebooted(nodes).on(nodes, [](Answer& it) {
      it = {.witness = it.witness};
      it.witness.set_disk(2);
    });
  }
  Scene& recorded(const pb::LedgerHead& head) {
    *etcd->root.mutable_head() = head;
    etcd->root.set_epoch(head.number().epoch());
    return on({0, 1, 2, 3}, [&](Answer& it) { it.catalog = decode((it.head = head).catalog()); });
  }
  Scene& disk_at(CommitCounter counter) { return disk.counter = counter, *this; }
  Scene& marker_at(CommitCounter counter) {
    return disk.marker = counter, disk.is_own_marker = true, *this;
  }
  Scene& without_etcd() { return etcd.reset(), *this; }
  Scene& without_pool() { return has_pool = false, members.clear(), etcd->root.clear_set(), *this; }
  Scene& late() { return is_late = true, *this; }
  Scene& cold_start() { return etcd->era.set_id(7), *this; }
  Scene& restored() { return etcd->era.set_restore(7), cold_start(); }
  Scene& ordered(Obstacle obstacle) { return overruled.insert(obstacle), late(); }
  Scene& from_release_0_1_0() {
    etcd->root.clear_set();
    etcd->root.mutable_head()->clear_witness_set();
    return on({0, 1, 2, 3}, [](Answer& it) { it.head.clear_witness_set(); });
  }
};

struct Row {
  const char* what;
  Evidence evidence;
  Verdict::Action action;
  Obstacle obstacle = Obstacle::none;
  Doubt doubt = Doubt::none;
};

void check(std::initializer_list<Row> rows) {
  for (const Row& row : rows) {
    SCOPED_TRACE(row.what);
    const Verdict verdict = judge(row.evidence);
    EXPECT_EQ(verdict.action, row.action);
    EXPECT_EQ(verdict.obstacle, row.obstacle);
    EXPECT_EQ(verdict.doubt, row.doubt);
  }
}

TEST(Verdict, ARollbackMarkerSparesARestartEveryOtherNode) {
  const auto restart = [] { return Scene().marker_at({2, 100}); };
  check({
      {"all answer", restart(), resume},
      {"etcd may yet object", restart().without_etcd(), resume, Obstacle::objections},
      {"nobody answers", restart().without_etcd().silent({0, 1, 2, 3, 4}).late(), resume},
      {"etcd was restored", restart().restored(), resume},
      {"an upgrade", restart().from_release_0_1_0(), resume},
      {"the marker is ahead", restart().marker_at({2, 101}), recover},
      {"both have gone back", restart().disk_at({2, 95}).marker_at({2, 95}), recover},
      {"its start was cut short",
       restart().with([](Scene& it) { it.disk.state.set_is_starting(true); }), reboot},
      {"another start has fenced a node",
       restart().on({4}, [](auto& it) { it.fence = make_epoch(3, 1); }), reboot},
  });
}

TEST(Verdict, ADiskThatWentBackWithItsMarkerIsOldThoughItHasPassedTheLostChange) {
  const auto passed = [] {
    return Scene().disk_at({2, 120}).marker_at({2, 120}).with([](Scene& it) {
      it.disk.state.set_boot(2);
      *it.disk.state.add_runs() = encode(Serial{make_epoch(2, 1), 95});
    });
  };
  const auto has_its_head = [](auto& it) {
    (it.head = Scene::head({2, 120}))
        .mutable_number()
        ->set_epoch(std::to_underlying(make_epoch(2, 2)));
  };
  check({
      {"it has told nobody", passed(), recover},
      {"it has told a witness", passed().on({0}, has_its_head), recover, {}, Doubt::mixed},
  });
}

TEST(Verdict, AStartMeetsEveryMajorityOfItsWitnesses) {
  check({
      {"two vouch", Scene().silent({2, 3, 4}), reboot},
      {"one vouches", Scene().silent({1, 2, 3}), reboot, Obstacle::pool},
      {"two have rebooted", Scene().rebooted({1, 2}).silent({3}), reboot, Obstacle::pool},
      {"all have rebooted", Scene().rebooted({0, 1, 2, 3}).silent({4}), reboot},
      {"the absent one is retired", Scene().rebooted({0, 1, 2}).gone({3}), reboot},
      {"two are lost", Scene().emptied({0}).gone({1}), reboot},
      {"three are", Scene().emptied({0, 1}).gone({2}), reboot, Obstacle::lost_witnesses},
      {"and an order", Scene().emptied({0, 1, 2}).ordered(Obstacle::lost_witnesses), reboot},
      {"etcd is down", Scene().without_etcd().late(), reboot, Obstacle::etcd},
      {"an order for etcd", Scene().without_etcd().ordered(Obstacle::etcd), resume},
      {"an order for the pool", Scene().silent({0, 1, 2, 3}).ordered(Obstacle::pool), reboot},
      {"no order makes an old disk current",
       Scene().disk_at({2, 80}).silent({0, 1, 2, 3}).ordered(Obstacle::pool), recover,
       Obstacle::pool},
  });
}

TEST(Verdict, AnOldDiskRecoversFromACatalogThatIsProvedTheNewest) {
  const auto lags = [](auto& it) { it.head = Scene::head({2, 99}); };
  check({
      {"an empty disk", Scene().disk_at({}), recover},
      {"one witness has the last commit", Scene().disk_at({2, 99}).on({0, 1, 2}, lags), recover},
      {"two witnesses are lost", Scene().disk_at({}).emptied({0, 1}), recover},
      {"three are", Scene().disk_at({}).emptied({0, 1, 2}), recover, {}, Doubt::lost},
      {"two, and a cold start",
       Scene().disk_at({}).emptied({0, 1}).cold_start(),
       recover,
       {},
       Doubt::lost},
      {"below the floor",
       Scene().disk_at({}).on({0, 1, 2, 3}, [](auto& it) { it.catalog = {}; }),
       recover,
       {},
       Doubt::lost},
      {"a silent node may have a copy", Scene().disk_at({}).emptied({0, 1, 2}).silent({4}), recover,
       Obstacle::pool, Doubt::lost},
      {"a restore of an old set",
       Scene().disk_at({}).gone({0, 1}).restored(),
       recover,
       {},
       Doubt::restore},
      {"a restore", Scene().disk_at({}).restored(), recover, {}, Doubt::restore},
      {"an upgrade", Scene().disk_at({}).from_release_0_1_0(), recover, {}, Doubt::upgrade},
  });
}

TEST(Verdict, ADiskMayComeBackIfNothingWasChangedMeanwhile) {
  const auto after = [](CommitCounter change, bool is_open_ended) {
    return Scene().recorded(Scene::head(unchanged(3, 5, change), is_open_ended));
  };
  const auto has_drops = [](Scene& it) { it.disk.has_drops = true; };
  check({
      {"another disk has only been read", after({2, 100}, false), catch_up},
      {"it has taken a write", Scene().recorded(Scene::head({3, 5})), recover},
      {"an empty disk has missed unanswered writes", after({2, 95}, true), catch_up},
      {"a copy has", after({2, 95}, false), catch_up, Obstacle::other_last_writes},
      {"drops", after({2, 95}, true).with(has_drops), catch_up},
      {"and a catalog that no head names",
       after({2, 95}, true).with(has_drops).on({0}, [](auto& it) { ++it.catalog.count; }), catch_up,
       Obstacle::other_last_writes},
      {"a recovered disk",
       after({1, 9}, true).disk_at(unchanged(2, 100, {1, 9})).with([](Scene& it) {
         it.disk.state.set_is_stand_in(true);
       }),
       recover},
  });
}

TEST(Verdict, ARecoveryWithoutAMajorityLetsNoDiskComeBackUnasked) {
  const Verdict blind = judge(Scene().disk_at({}).emptied({0, 1, 2, 3}));
  const auto head = Scene::head(unchanged(3, 5, blind.last_change), blind.is_open_ended);
  EXPECT_EQ(judge(Scene().disk_at({2, 90}).recorded(head)).obstacle, Obstacle::lost_witnesses);
}

// The other branch of the fork has the head's last change, but lacks this disk's later writes.
TEST(Verdict, NorDoesARecoveryFromAForkThoughItIsCutShort) {
  Scene forked = Scene().disk_at({2, 120});
  forked.disk.state.set_boot(2);
  *forked.disk.state.add_runs() = encode(Serial{make_epoch(2, 1), 95});
  const Verdict first = judge(forked);
  ASSERT_EQ(first.action, recover);

  Scene again = Scene().disk_at(unchanged(3, 121, first.last_change));
  again.disk.state.set_is_starting(true);
  again.disk.state.set_recovering(true);
  for (const Verdict& verdict : {first, judge(again)}) {
    const auto head = Scene::head(unchanged(4, 5, verdict.last_change), verdict.is_open_ended);
    EXPECT_EQ(judge(Scene().recorded(head)).obstacle, Obstacle::lost_witnesses);
  }
}

TEST(Verdict, ARootThatMayBeOldMakesAStartHearEveryNode) {
  const auto knows_later_set = [](auto& it) { it.head.mutable_witness_set()->set_count(1); };
  check({
      {"a cold start", Scene().cold_start(), reboot},
      {"beside a silent node", Scene().cold_start().silent({4}), reboot, Obstacle::pool},
      {"a gap in the numbers, and only segments",
       Scene()
           .disk_at({})
           .restored()
           .emptied({0, 1, 2, 3})
           .on({0}, [](auto& it) { it.has_segments = true; })
           .with([](Scene& it) {
             it.members.erase(PoolNodeId{1});
             it.etcd->root.clear_set();
           }),
       recover, Obstacle::pool},
      {"a later set", Scene().on({0}, knows_later_set).silent({4}), reboot, Obstacle::pool},
      {"an upgrade", Scene().from_release_0_1_0().silent({4}), reboot, Obstacle::pool},
      {"a restore", Scene().restored(), reboot, Obstacle::restore},
      {"and an order", Scene().restored().ordered(Obstacle::restore), reboot},
      {"no pool", Scene().without_pool().cold_start(), reboot},
      {"no pool, and an old disk", Scene().without_pool().disk_at({2, 80}), recover},
      {"old only by a backup", Scene().without_pool().disk_at({2, 80}).restored(), recover,
       Obstacle::old_by_a_backup, Doubt::restore},
  });
}

TEST(Verdict, ARecoveryDoesNotTakeTheWordOfAnExternalEtcd) {
  const auto external = [] { return Scene().with([](Scene& it) { it.has_external_etcd = true; }); };
  const auto lost = [&] { return external().disk_at({}); };
  check({
      {"all vouch", lost(), recover},
      {"any node is silent", lost().silent({4}), recover, Obstacle::pool},
      {"one has rebooted", lost().gone({4}).rebooted({0}), recover},
      {"two have", lost().gone({4}).rebooted({0, 1}), recover, {}, Doubt::unannounced_restore},
      {"one, and one is no witness", lost().emptied({0}), recover, {}, Doubt::unannounced_restore},
      {"a disk that two confirm", external().silent({0, 1}), reboot, Obstacle::pool},
      {"and two cannot", external().emptied({0, 1}), reboot, Obstacle::lost_witnesses},
      {"a current disk", external().rebooted({0, 1, 2, 3}), reboot},
      {"beside a silent node", external().rebooted({0, 1, 2, 3}).silent({4}), reboot,
       Obstacle::pool},
  });
}

TEST(Verdict, WhatANodeHasSeenInEtcdCountsThoughEtcdHasForgottenIt) {
  const auto saw = [](uint64_t catalog) {
    return Scene().on({4}, [&](auto& it) {
      it.root_heads.emplace_back(Scene::head({2, 101})).mutable_catalog()->set_count(catalog);
    });
  };
  check({{"a write", saw(1), recover}, {"a drop", saw(2), recover, {}, Doubt::restore}});
}

TEST(Verdict, SoDoesADropThatADrainedNodeHasSeen) {
  Scene scene;
  Evidence::Answer& drained = scene.gone({4}).drained.emplace_back();
  drained.root_heads.emplace_back(Scene::head({2, 101})).mutable_catalog()->set_count(2);
  check({{"a drop", scene, recover, {}, Doubt::restore}});
}

TEST(Verdict, AStartWaitsForTheLeaseOfAMachineThatEverybodyMayHaveForgotten) {
  EXPECT_FALSE(judge(Scene().disk_at({}).restored()).outlasts_lease);
  EXPECT_TRUE(judge(Scene().disk_at({}).restored().emptied({0, 1})).outlasts_lease);
}

TEST(Verdict, AStartElsewhereThatOnlyABackupKnowsOfNeedsNoTakeOver) {
  Scene scene;
  scene.etcd->root.set_epoch(std::to_underlying(make_epoch(3, 1)));
  scene.etcd->root.set_machine(2);
  EXPECT_EQ(judge(scene).obstacle, Obstacle::other_machine);
  EXPECT_EQ(judge(scene.restored()).obstacle, Obstacle::restore);
  scene.on({0}, [](auto& it) { it.fence = make_epoch(3, 1); });
  EXPECT_EQ(judge(scene).obstacle, Obstacle::other_machine);
}

TEST(Verdict, AnotherMachineNeedsAnOrderAndAnyOtherBootWaitsForTheLease) {
  Scene scene;
  EXPECT_FALSE(judge(scene).outlasts_lease);
  scene.machine.boot = BootId{2};
  EXPECT_EQ(judge(scene).obstacle, Obstacle::none);
  EXPECT_TRUE(judge(scene).outlasts_lease);
  scene.etcd->root.set_former_boot(2);
  EXPECT_EQ(judge(scene).obstacle, Obstacle::other_machine);

  scene.machine = {.id = MachineId{2}, .boot = BootId{3}};
  EXPECT_EQ(judge(scene).obstacle, Obstacle::other_machine);
  scene.machine.takes_over = true;
  EXPECT_EQ(judge(scene).obstacle, Obstacle::none);
  EXPECT_TRUE(judge(scene).outlasts_lease);
}

}  // namespace
}  // namespace tierswap
