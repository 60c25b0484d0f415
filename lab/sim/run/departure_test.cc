// What becomes of a page that is on its way to the pool when the pool stops taking catalogs.
#include <gtest/gtest.h>

#include "format/bitmap.h"
#include "format/messages.pb.h"
#include "format/serial.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

// The guest overwrites pool pages, so that others are demoted. The host loses the pool just as it
// sends the first catalog after an upload.
struct CutDemotion : Script {
  explicit CutDemotion(bool catalog_arrives) {
    const auto observer = world.fabric.on_send;
    bool has_uploaded = false;
    bool is_cut = false;
    world.fabric.on_send = [&](const Port& from, const Port& to, ByteView message) {
      observer(from, to, message);
      pb::Request request;
      if (is_cut || &from != &host.computer().port ||
          !request.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
        return;
      }
      has_uploaded |= request.has_put_segment() || request.has_refill_segment();
      if (!has_uploaded || !lists_new_slot(request.record_ledger().catalog().catalog())) return;
      is_cut = true;
      catalog_arrives ? cut_host_off() : cut_host_off_both_ways();
    };
    for (const PageNo page : pages_where(&PageLocation::in_pool)) {
      if (is_cut) break;
      std::ignore = world.run(write(page));
      world.run_for(50ms);
    }
    world.fabric.on_send = observer;
    EXPECT_TRUE(is_cut);
    cut_host_off_both_ways();
  }

  // A slot that this catalog lists counts only once the catalog is stored.
  bool lists_new_slot(const pb::Catalog& catalog) {
    return std::ranges::any_of(catalog.segments(), [this](const pb::Catalog::Segment& segment) {
      for (uint32_t slot = 0; slot < segment.slots(); ++slot) {
        if (test_bit(segment.current(), slot) &&
            !host.catalogs().is_listed(decode(segment.name()), slot))
          return true;
      }
      return false;
    });
  }

  int drops_in_etcd() {
    pb::LedgerRoot root;
    root.ParseFromString(world.run(cluster.registry.disk(host.name()))->ledger_root());
    return root.dropped_versions_size();
  }

  void lose_disk_and_recover() {
    replace_disk(host);
    heal_and_read();
  }
};

TEST(Departure, EveryPageThatCountsAsInThePoolOutlastsTheDisk) {
  for (const bool catalog_arrives : {false, true}) {
    CutDemotion script(catalog_arrives);
    script.world.run_for(20s);
    const std::vector<PageNo> shown = script.pages_where(&PageLocation::in_pool);
    script.lose_disk_and_recover();
    EXPECT_TRUE(std::ranges::includes(script.pages_where(&PageLocation::in_pool), shown));
  }
}

// The pool lists copies of some local pages, and the host has never heard so.
TEST(Departure, AChangeIsNotUndoneByACopyThatThePoolMayListEvenAfterARestart) {
  for (const bool restarts : {false, true}) {
    for (const bool frees : {false, true}) {
      CutDemotion script(true);
      if (restarts) {
        script.host.kill();
        script.host.start();
        ASSERT_TRUE(script.host_comes_back());
      }
      const std::vector<PageNo> local = script.pages_where(&PageLocation::is_local);
      const size_t changed = std::ranges::count_if(local, [&](PageNo page) {
        return (frees ? script.free(page) : script.world.run(script.write(page))).has_value();
      });
      EXPECT_GT(changed, local.size() / 2);
      EXPECT_GT(script.drops_in_etcd(), 0);
      script.lose_disk_and_recover();
    }
  }
}

// The commits that began the departures are gone from the log by the time of the restart.
TEST(Departure, ACheckpointRemembersWhichPagesThePoolMayList) {
  CutDemotion script(true);
  const std::vector<PageNo> local = script.pages_where(&PageLocation::is_local);
  for (int round = 0; round < 2000; ++round)
    ASSERT_TRUE(script.world.run(script.write(local.back())));
  script.host.kill();
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  const int before = script.drops_in_etcd();
  for (const PageNo page : local) ASSERT_TRUE(script.free(page));
  EXPECT_GT(script.drops_in_etcd(), before);
  script.lose_disk_and_recover();
}

// Each write races the last step of some demotion. The model objects to a page that is stale.
TEST(Departure, NoCrashAmongDemotionsAndOverwritesLeavesAStalePage) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Script script(seed);
    Random& random = script.world.random();
    script.world.fabric.latency = random.one_of({Duration(30us), Duration(3ms), Duration(20ms)});
    for (int crash = 0; crash < 3; ++crash) {
      std::optional<Scope> writers(std::in_place);
      for (PageNo writer = 0; writer < 16; ++writer) {
        writers->spawn([](Script& run, PageNo first) -> Task<> {
          for (;;) {
            const PageNo rows = run.vm().model.pages.size() / 16;
            std::ignore = co_await run.write(run.world.random().below(rows) * 16 + first);
          }
        }(script, writer));
      }
      script.world.run_for(100ms + 1us * random.below(400'000));
      if (crash > 0) script.cut_host_off_both_ways();
      if (crash == 2) script.world.run_for(1500ms);
      writers.reset();
      if (crash == 2) break;
      script.host.kill();
      script.host.start();
      ASSERT_TRUE(script.host_comes_back());
    }
    script.replace_disk(script.host);
    script.world.fabric.latency = 30us;
    script.heal_and_read();
  }
}

TEST(Departure, AVmIsRemovedWhileItsPagesAreDeparting) {
  for (const bool restarts : {false, true}) {
    CutDemotion script(true);
    script.host.order_removal(script.host.tenants.begin()->first);
    script.world.run_for(20s);
    if (restarts) script.host.kill();
    script.world.fabric.mend_all();
    script.host.start();
    script.world.run_for(30s);
    for (PoolServer* server : script.cluster.pool()) EXPECT_EQ(server->status().used_bytes(), 0);
  }
}

void expect_no_refusal_from_slow_pool(Duration write_latency, uint64_t seeds) {
  for (uint64_t seed = 1; seed <= seeds; ++seed) {
    Script script(seed);
    for (PoolServer* server : script.cluster.pool())
      server->computer().disk.write_latency = write_latency;
    int refused = 0;
    Scope writers;
    for (PageNo writer = 0; writer < 50; ++writer) {
      writers.spawn([](Script& run, PageNo first, int& count) -> Task<> {
        for (PageNo page = first; page < run.vm().model.pages.size(); page += 50) {
          const Result<> written = co_await run.write(page, 10s);
          count += failed_with(written, Code::no_space) ? 1 : 0;
        }
      }(script, writer, refused));
    }
    EXPECT_TRUE(script.world.run_until([&] { return writers.size() == 0; }, 2500 * write_latency));
    EXPECT_EQ(refused, 0) << "seed " << seed;
  }
}

// Catalogs time out when they are later than usual, which must not end a demotion or a write.
TEST(Departure, APoolThatTurnsSlowCausesNoRefusal) { expect_no_refusal_from_slow_pool(800ms, 6); }

TEST(Departure, NorDoesOneThatNeedsLongerThanAnyTimeoutForACatalog) {
  expect_no_refusal_from_slow_pool(4s, 2);
}

TEST(Departure, APageIsReadFromItsLocalRecordUntilItsCopyIsListed) {
  CutDemotion script(true);
  for (const PageNo page : script.pages_where(&PageLocation::is_local))
    EXPECT_TRUE(script.world.run(script.vm().space()->swap_in(page, Need::read)));
}

// The root holds 768 drops.
TEST(Departure, APageTakesOneDropHoweverOftenItIsOverwritten) {
  CutDemotion script(true);
  const std::vector<PageNo> local = script.pages_where(&PageLocation::is_local);
  const int before = script.drops_in_etcd();
  const auto departing = std::ranges::find_if(local, [&](PageNo page) {
    return script.world.run(script.write(page)) && script.drops_in_etcd() > before + 1;
  });
  ASSERT_NE(departing, local.end());
  for (int round = 0; round < 1000; ++round)
    ASSERT_TRUE(script.world.run(script.write(*departing))) << round;
  script.lose_disk_and_recover();
}

TEST(Departure, OneThatWasCancelledHindersNoChangeInALaterOutage) {
  CutDemotion script(true);
  script.world.run_for(5s);
  script.heal_and_read();
  script.cut_host_off_both_ways();
  script.host.kill();
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  for (const PageNo page : script.pages_where(&PageLocation::is_local))
    EXPECT_TRUE(script.free(page));
  script.lose_disk_and_recover();
}

}  // namespace
}  // namespace tierswap::sim
