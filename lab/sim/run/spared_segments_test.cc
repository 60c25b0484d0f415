// After a reboot a host may be a clone, so at first it keeps the segments of guests that look dead.
#include "sim/run/test_known_bug.h"
#include "sim/run/test_reboot_story.h"

namespace tierswap::sim {
namespace {

struct DeadGuest : RebootStory {
  // The first boot has no id.
  explicit DeadGuest(HardwareId hardware = HardwareId::unknown) {
    host.hardware = hardware;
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
    DeadGuest story(HardwareId{1});
    story.reboot();
    story.expect_the_next_daemon_to_free_its_segments();
  });
}

void expect_a_clone_to_keep_the_segments(HardwareId hardware) {
  DeadGuest story(HardwareId{1});
  const auto used_bytes = [&] { return story.pool[0].daemon->status().used_bytes(); };
  story.world.run_for(60s);
  const uint64_t before = used_bytes();
  ASSERT_GT(before, 0);
  const Image copy = story.host.computer.disk.durable();
  story.host.hardware = hardware;
  for (const bool is_copied : {true, false, true}) {
    story.reboot();
    if (is_copied) story.host.computer.disk.restore(copy);
    ASSERT_TRUE(story.comes_up());
    ASSERT_TRUE(story.world.run(story.host.vm->space().free({0, Story::kPages}, kNever)));
    story.world.run_for(60s);
    EXPECT_EQ(used_bytes(), before) << "its segments are deleted";
  }
}

TEST(SparedSegments, ACloneWithACurrentCopyOfTheDiskKeepsThemThroughItsReboots) {
  expect_a_clone_to_keep_the_segments(HardwareId{2});
}

TEST(SparedSegments, SoDoesOneWithTheSameHardwareId) {
  expect_a_clone_to_keep_the_segments(HardwareId{1});
}

TEST(SparedSegments, AnIdleHostFreesThemThoughItsHardwareIsUnknown) {
  expect_known_bug("Z17", "dead segments stay", [] {
    DeadGuest story;
    story.reboot();
    story.expect_the_next_daemon_to_free_its_segments();
  });
}

}  // namespace
}  // namespace tierswap::sim
