// A change to a pool page that is refused or given up must cost nothing, even if the host's disk is
// lost next.
#include <gtest/gtest.h>

#include "base/rare_path.h"
#include "io/gather.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

// By then an undisturbed change has ended.
constexpr Duration kCutTime = 3ms;

TEST(RefusedChange, ARefusedWriteNeverComesBackAndItsPageStaysInTheCatalog) {
  Script script;
  const PageNo page = script.pages_where(&PageLocation::in_pool).front();
  script.cut_host_off();
  script.world.run_for(100ms);
  EXPECT_TRUE(failed_with(script.world.run(script.write(page)), Code::no_space));
  script.host.kill();
  script.heal_and_read();
  script.note_pages_settled_in_pool();
  script.replace_disk(script.host);
  ASSERT_TRUE(script.host_comes_back());
  EXPECT_TRUE(script.world.run(script.vm().space()->swap_in(page, Need::read)));
}

// Each case cuts the host off one message later. The write is first refused, and then etcd stands
// in for a catalog that is unsent, or stored without the host having heard so.
TEST(RefusedChange, AWriteThatIsCutOffIsAnsweredAndCostsNothingThoughTheDiskIsLostNext) {
  for (const auto cut : {&Script::cut_host_off, &Script::cut_host_off_both_ways}) {
    const auto& by_etcd = rare_paths()["host: only etcd records a drop"];
    const uint64_t before = by_etcd;
    int refused = 0;
    for (Duration delay = 0us; delay < kCutTime; delay += 100us) {
      Script script;
      const PageNo page = script.pages_where(&PageLocation::in_pool).front();
      script.world.loop.at(script.world.now() + delay, [&] { (script.*cut)(); });
      const bool is_refused = !script.world.run(script.write(page));
      refused += is_refused;
      script.world.run_for(kCutTime);
      ASSERT_EQ(script.vm().model.pages[page].settled_in_pool, is_refused);
      script.replace_disk(script.host);
      script.heal_and_read();
    }
    EXPECT_TRUE(refused > 0 && by_etcd > before)
        << "the cuts must span the whole write, and " << refused << " came before it";
  }
}

// The writes are caught only if the last record was stored a moment ago, as it is in most seeds.
TEST(RefusedChange, HundredsOfChangesThatThePoolsFailureCaughtInFlightAreAnsweredAndNotUndone) {
  size_t most_taken = 0;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    Script script(seed, 3);
    const auto pages = script.pages_where(&PageLocation::in_pool);
    ASSERT_GT(pages.size(), 300);
    ASSERT_TRUE(script.free(pages.back()));
    script.world.run_for(10ms);
    script.cut_host_off_both_ways();
    std::vector<Task<Result<>>> changes;
    for (size_t i = 0; i + 20 < pages.size(); ++i)
      changes.push_back(i % 4 == 0
                            ? script.write(pages[i])
                            : script.vm().space()->free({pages[i], 1}, script.world.now() + 1s));
    const size_t taken = std::ranges::count(script.world.run(gather(std::move(changes))), true,
                                            &Result<>::has_value);
    most_taken = std::max(most_taken, taken);
    script.replace_disk(script.host);
    script.heal_and_read();
  }
  EXPECT_GT(most_taken, 200);
}

TEST(RefusedChange, AWriteThatComesAfterThePoolHasFailedIsRefusedWithoutTheRegistry) {
  const std::vector<std::function<void(Script&)>> failures = {
      [](Script& script) {
        script.node(0).computer().process.pause();
        script.node(1).computer().process.pause();
      },
      [](Script& script) { withhold(script, Withheld::records); }};
  for (const auto& fail_pool : failures) {
    Script script;
    const PageNo page = script.pages_where(&PageLocation::in_pool).front();
    fail_pool(script);
    script.world.etcd.down = true;
    EXPECT_TRUE(failed_with(script.world.run(script.write(page)), Code::no_space));
    script.replace_disk(script.host);
    for (size_t i = 0; i < 2; ++i) script.node(i).computer().process.resume();
    script.world.etcd.down = false;
    withhold(script, Withheld::nothing);
    script.heal_and_read();
  }
}

// The page is local once its promotion is committed, whether or not the pool has heard of that.
TEST(RefusedChange, APromotionThatThePoolMissesUndoesNoLaterWrite) {
  int written = 0;
  for (Duration delay = 0us; delay < kCutTime; delay += 100us) {
    Script script(1, 1, "heat");
    const PageNo page = script.pages_where(&PageLocation::in_pool).front();
    for (const Duration pause : {Duration(3s), delay}) {
      ASSERT_TRUE(script.world.run(script.vm().space()->swap_in(page, Need::read)));
      script.world.run_for(pause);
    }
    script.cut_host_off_both_ways();
    script.world.run_for(2s);
    script.host.kill();
    script.host.start();
    ASSERT_TRUE(script.host_comes_back());
    const bool is_written = script.world.run(script.write(page)).has_value();
    written += is_written;
    script.replace_disk(script.host);
    script.heal_and_read();
    EXPECT_EQ(script.host.shard().location_of(script.vm().model.id(), page).is_lost(), is_written);
  }
  EXPECT_TRUE(written > 0 && written < kCutTime / 100us)
      << "the cuts must span the whole promotion";
}

// The host reaches every node, but a catalog can be stored only within one half. In two of the
// three splits, the pair that it was using lies across the cut.
TEST(SplitPool, NoOverwriteIsRefusedWhileEachHalfHasTwoNodes) {
  for (size_t with_first = 1; with_first < 4; ++with_first) {
    Script script;
    script.cluster.add_pool_node().start();
    script.heal();
    script.world.run_for(10s);  // For the host to hear of it.
    const std::vector<PageNo> in_pool = script.pages_where(&PageLocation::in_pool);
    const std::vector<PoolServer*> pool = script.cluster.pool();
    for (size_t a = 0; a < pool.size(); ++a) {
      for (size_t b = 0; b < pool.size(); ++b) {
        if ((a == 0 || a == with_first) != (b == 0 || b == with_first))
          script.world.fabric.cut(pool[a]->computer().port, pool[b]->computer().port);
      }
    }
    EXPECT_TRUE(script.world.run(script.write(in_pool.front(), 5s))) << with_first;
    script.heal_and_read();
  }
}

}  // namespace
}  // namespace tierswap::sim
