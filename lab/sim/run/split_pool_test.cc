// The host reaches every pool node, but they cannot all reach each other.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct SplitPool : Script {
  explicit SplitPool(double overbook = 1, uint64_t seed = 1) : Script(seed, overbook) {
    cluster.end_fault_free_period();
  }

  void cut(size_t one, size_t other) {
    world.fabric.cut(node(one).computer().port, node(other).computer().port);
    world.fabric.cut(node(other).computer().port, node(one).computer().port);
  }
  void cut_every_link() {
    for (size_t i = 0; i < 3; ++i) cut(i, i + 1);
  }
  void overwrite(std::vector<PageNo> pages, int times) {
    for (int i = 0; i < times; ++i) {
      ASSERT_TRUE(world.run(write(world.random().pick(pages), 10s))) << i;
      world.run_for(30ms);
    }
  }
};

struct CutLinks : testing::Test, SplitPool {
  using SplitPool::SplitPool;
};

TEST_F(CutLinks, AnOverwriteOfAPoolPageIsNotRefused) {
  cut_every_link();
  world.run_for(3s);
  overwrite(pages_where(&PageLocation::in_pool), 600);
  heal_and_read();
}

TEST_F(CutLinks, WhatTheHostCarriedSurvivesItsDiskAndAPoolNodes) {
  cut_every_link();
  overwrite(pages_where(&PageLocation::in_pool), 600);
  note_pages_settled_in_pool();
  const std::vector<PageNo> pages = pages_where(&PageLocation::in_pool);
  replace_disk(host);
  replace_disk(node(0));
  heal_and_read();
  for (const PageNo page : pages)
    ASSERT_TRUE(world.run(vm().space()->swap_in(page, Need::read))) << page;
}

// As the host sends its n-th request to carry a put, the node that it asks or the other one
// restarts, reboots, goes back by a moment or loses its disk. The links return at once, or only
// after the host has lost its disk too.
TEST(CarriedPuts, NoFaultBetweenTheirStepsCostsAPage) {
  enum Fault : uint8_t { restart, reboot, old_disk, lost_disk, kFaults };
  for (uint64_t round = 0; round < 32; ++round) {
    const auto fault = static_cast<Fault>(round % kFaults);
    const uint64_t step = round / kFaults % 4;  // Two introductions, and two puts.
    const bool hits_other = round / kFaults >= 4;
    SplitPool run(1, round + 1);
    const std::vector<PageNo> pages = run.pages_where(&PageLocation::in_pool);
    run.cut_every_link();
    run.overwrite(pages, 3);
    std::array<Image, 3> disks;
    for (const size_t i : {0, 1, 2}) disks.at(i) = run.node(i).computer().disk.durable();
    const auto strike = [&](size_t i) {
      PoolServer& victim = run.node(i);
      if (fault >= old_disk) run.replace_disk(victim, fault == old_disk ? disks.at(i) : Image{});
      if (fault == reboot) victim.lose_power();
      if (fault == restart) victim.kill();
      victim.start();
      if (run.world.random().chance(0.5)) run.world.fabric.mend_all();
    };
    uint64_t sent = 0;
    const auto inspect = run.world.fabric.on_send;
    run.world.fabric.on_send = [&](const Port& from, const Port& to, ByteView message) {
      inspect(from, to, message);
      pb::Request request;
      if (&from != &run.host.computer().port || !request.ParseFromString(Bytes(message)) ||
          !request.has_relay() || sent++ != step)
        return;
      const size_t victim =
          hits_other ? request.relay().other() : std::to_underlying(*node_named(to.name()));
      run.world.loop.post([&, victim] { strike(victim); });
    };
    for (int turn = 0; turn < 20 && sent <= step; ++turn)
      run.overwrite(run.pages_where(&PageLocation::in_pool), 3);
    ASSERT_GT(sent, step);
    run.world.fabric.on_send = inspect;
    run.replace_disk(run.host);
    run.world.run_for(3s);
    run.heal_and_read();
  }
}

TEST(CarriedPuts, NodesThatRebootWhileTheyAreCutOffTakeThem) {
  SplitPool run;
  run.cut_every_link();
  for (const size_t i : {0, 1}) {
    run.node(i).lose_power();
    run.node(i).start();
  }
  run.world.run_for(5s);
  EXPECT_TRUE(run.world.run(run.write(run.pages_where(&PageLocation::in_pool).front(), 10s)))
      << "refused after the reboots";
}

TEST(CarriedPuts, WhatRebootedNodesTookSurvivesTheHostsDiskAndAPoolNodes) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SplitPool run(1, seed);
    run.cut_every_link();
    for (const size_t i : {0, 1, 2}) {
      run.node(i).lose_power();
      run.node(i).start();
    }
    run.world.run_for(15s);
    run.overwrite(run.pages_where(&PageLocation::in_pool), 300);
    run.replace_disk(run.host);
    run.replace_disk(run.node(seed));
    run.heal_and_read();
  }
}

// Four nodes are about two thirds full, and then two of them reach neither of the others.
struct TwoHalves : testing::Test, SplitPool {
  TwoHalves() : SplitPool(4) {
    cluster.add_pool_node().start();
    heal();
    world.run_for(30s);
    cluster.end_fault_free_period();
    repaired_before = repaired_bytes();
    for (const size_t one : {0, 1}) {
      for (const size_t other : {2, 3}) {
        world.fabric.cut(port(one), port(other));
        world.fabric.cut(port(other), port(one));
      }
    }
    world.run_for(30s);
  }

  Port& port(size_t i) { return cluster.pool()[i]->computer().port; }
  uint64_t repaired_bytes() {
    uint64_t sum = 0;
    for (const PoolServer* server : cluster.pool())
      sum += server->serving() ? server->status().repaired_bytes() : 0;
    return sum;
  }

  uint64_t repaired_before = 0;
};

TEST_F(TwoHalves, MakeNoCopiesWhileTheHostReachesBoth) {
  EXPECT_EQ(repaired_bytes(), repaired_before);
  overwrite(pages_where(&PageLocation::in_pool), 2000);
  heal_and_read();
}

TEST_F(TwoHalves, ButDoOnceTheHostStops) {
  host.kill();
  world.run_for(6s);
  EXPECT_GT(repaired_bytes(), repaired_before);
}

TEST_F(TwoHalves, OrOnceAPartnerLosesItsDisk) {
  const auto repaired_by = [&](size_t i) { return cluster.pool()[i]->status().repaired_bytes(); };
  const uint64_t before = repaired_by(0) + repaired_by(1);
  replace_disk(*cluster.pool()[2]);
  world.run_for(6s);
  EXPECT_GT(repaired_by(0) + repaired_by(1), before);
}

// The host keeps five sixths of the pool pages that filled every tier, and so has to refill
// segments.
struct CutLinksInAFullPool : CutLinks {
  CutLinksInAFullPool() : CutLinks(4) {
    for (size_t freed = pages.size() / 6; freed > 0; --freed) {
      std::swap(world.random().pick(pages), pages.back());
      EXPECT_TRUE(free(pages.back()));
      pages.pop_back();
    }
  }

  std::vector<PageNo> pages = pages_where(&PageLocation::in_pool);
};

TEST_F(CutLinksInAFullPool, OneCutLinkCostsNoRoom) {
  cut(0, 1);
  overwrite(pages, 2000);
  heal_and_read();
}

TEST_F(CutLinksInAFullPool, NorDoesTheLossOfEveryLink) {
  cut_every_link();
  overwrite(pages, 2000);
  heal_and_read();
}

// The pool could not replace a node, so it takes no new segment while one is silent.
struct ShortOutagesInAFullPool : CutLinksInAFullPool {};

TEST_F(ShortOutagesInAFullPool, NoWriteIsRefused) {
  Scope outages;
  outages.spawn([](SplitPool& run) -> Task<> {
    for (size_t i = 0;; ++i) {
      run.node(i).kill();
      co_await run.world.loop.sleep(4s);
      run.node(i).start();
      co_await run.world.loop.sleep(3s);
    }
  }(*this));
  overwrite(pages, 1000);
}

}  // namespace
}  // namespace tierswap::sim
