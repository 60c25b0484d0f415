// Waits that random seeds have found. Each is a known bug, and costs no page.
#include "sim/faults/faults.h"
#include "sim/run/test_known_bug.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

// A start records that its disk has served without later writes, and a recovery passes that on. It
// also says that this was the very disk that now comes back.
TEST(RareWait, ADiskComesBackWithAnUnrecordedFirstWrite) {
  Script script;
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
  const Image own = computer.disk.durable();
  script.replace_disk(script.host);
  computer.port.reset_connections();
  script.world.fabric.mend_all();
  ASSERT_TRUE(script.host_comes_back());
  script.replace_disk(script.host, own);
  EXPECT_TRUE(script.host_comes_back()) << script.host.waiting_for();
}

// A recovered host deletes no segment until its first change, since its own disk may come back.
// But its catalogs go on saying which were dead before the recovery.
TEST(RareWait, AnIdleRecoveredHostStillKnowsItsDeadSegmentsAfterARestart) {
  Script script;
  const auto used_bytes = [&] {
    script.world.run_for(60s);
    return script.node(0).status().used_bytes();
  };
  const Image old = script.node(0).computer().disk.durable();
  script.node(0).kill();
  for (const PageNo page : script.pages_where(&PageLocation::in_pool))
    ASSERT_TRUE(script.free(page));
  script.replace_disk(script.host);
  script.world.run_for(60s);
  script.host.kill();
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  script.world.run_for(5s);
  script.replace_disk(script.node(0), old);
  EXPECT_EQ(used_bytes(), 0) << "dead segments stay";
}

}  // namespace
}  // namespace tierswap::sim
