// After a reboot a host may be a clone, so at first it keeps the segments of guests that look dead.
#include "sim/run/test_known_bug.h"
#include "sim/run/test_reboot_story.h"

namespace tierswap::sim {
namespace {

struct DeadGuest : RebootStory {
  // The first boot has no id.
  DeadGuest() {
    for (int boots = 0; boots < 2; ++boots) {
      reboot();
      EXPECT_TRUE(comes_up());
    }
    host.vm->space().record_as_memory();
    world.run_for(2s);
  }
  void expect_the_next_daemon_to_free_its_segments() {
    ASSERT_TRUE(comes_up());
    ASSERT_TRUE(world.run(host.vm->space().free({0, kPages}, kNever)));
    world.run_for(60s);
    for (PoolActor& node : pool)
      EXPECT_EQ(node.daemon->status().used_bytes(), 0) << "dead segments stay";
  }
};

TEST(SparedSegments, ARebootBeforeTheLastChangeSparesNone) {
  DeadGuest story;
  story.host.kill();
  story.expect_the_next_daemon_to_free_its_segments();
}

TEST(SparedSegments, AnIdleHostFreesThemAfterAReboot) {
  expect_known_bug("Z17", "dead segments stay", [] {
    DeadGuest story;
    story.reboot();
    story.expect_the_next_daemon_to_free_its_segments();
  });
}

}  // namespace
}  // namespace tierswap::sim
