// Waits that random seeds have found. Each is a known bug, and costs no page.
#include "sim/faults/faults.h"
#include "sim/run/test_known_bug.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

// The host's disk has that write, and no other node has heard of it.
void cut_off_over_first_write(Script& script) {
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  script.host.kill();
  script.heal_and_read();
  Computer& computer = script.host.computer();
  {
    Scope writing;
    writing.spawn([](Task<Result<>> write) -> Task<> { co_await write; }(script.write(page)));
    ASSERT_TRUE(script.world.run_until(
        [&] { return !computer.rollback_marker.counter->is_unchanged(); }, 1s));
  }
  script.cut_host_off_both_ways();
}

// A start records that its disk has served without later writes, and a recovery passes that on. It
// also says that this was the very disk that now comes back.
TEST(RareWait, ADiskComesBackWithAnUnrecordedFirstWrite) {
  Script script;
  ASSERT_NO_FATAL_FAILURE(cut_off_over_first_write(script));
  Computer& computer = script.host.computer();
  const Image own = computer.disk.durable();
  script.replace_disk(script.host);
  computer.port.reset_connections();
  script.world.fabric.mend_all();
  ASSERT_TRUE(script.host_comes_back());
  script.replace_disk(script.host, own);
  EXPECT_TRUE(script.host_comes_back()) << script.host.waiting_for();
}

// Only the rollback marker knows of the start on the empty disk.
TEST(RareWait, ADiskWithAnUnrecordedFirstWriteComesBackDuringARecovery) {
  expect_known_bug("N2101", "with other last writes", [] {
    Script script;
    ASSERT_NO_FATAL_FAILURE(cut_off_over_first_write(script));
    Computer& computer = script.host.computer();
    const Image own = computer.disk.durable();
    script.replace_disk(script.host);
    computer.port.reset_connections();
    script.world.fabric.mend_all();
    ASSERT_TRUE(script.world.run_until([&] {
      return computer.rollback_marker.counter.value_or(CommitCounter{}).incarnation > 0;
    }));
    script.host.kill();
    computer.disk.restore(own);
    script.host.start();
    EXPECT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  });
}

// The host frees its pool pages while node 0 is down, loses its disk, recovers and restarts. Node 0
// then comes back with all of its dead segments.
void expect_an_idle_recovered_host_to_keep_nothing(bool has_deleted_segments) {
  Script script;
  const auto used_bytes = [&](size_t node) { return script.node(node).status().used_bytes(); };
  const Image old = script.node(0).computer().disk.durable();
  script.node(0).kill();
  for (const PageNo page : script.pages_where(&PageLocation::in_pool))
    ASSERT_TRUE(script.free(page));
  if (has_deleted_segments) {
    ASSERT_TRUE(script.world.run_until([&] { return used_bytes(1) + used_bytes(2) == 0; }));
    script.world.run_for(1s);  // The catalog that omits the last one follows its deletion.
  }
  script.replace_disk(script.host);
  script.world.run_for(60s);
  script.host.kill();
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  script.world.run_for(5s);
  script.replace_disk(script.node(0), old);
  script.world.run_for(60s);
  EXPECT_EQ(used_bytes(0) + used_bytes(1) + used_bytes(2), 0) << "dead segments stay";
}

// A recovered host deletes no segment until its first change, since its own disk may come back.
// But its catalogs go on saying which were dead before the recovery.
TEST(RareWait, AnIdleRecoveredHostStillKnowsItsDeadSegmentsAfterARestart) {
  expect_an_idle_recovered_host_to_keep_nothing(/*has_deleted_segments=*/true);
}

TEST(RareWait, AnIdleRecoveredHostDeletesTheSegmentThatItsLastFreeEmptied) {
  expect_known_bug("N2100", "dead segments stay", [] {
    expect_an_idle_recovered_host_to_keep_nothing(/*has_deleted_segments=*/false);
  });
}

}  // namespace
}  // namespace tierswap::sim
