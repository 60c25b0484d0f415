// An operator deletes a host's damaged record from etcd, after that host has rebooted.
#include <gmock/gmock.h>

#include "sim/run/test_reboot_story.h"

namespace tierswap::sim {
namespace {

// The wait is right, since the root may have been the only record of a write.
TEST(DeletedRoot, IsNotCalledARestore) {
  for (const bool loses_disk : {false, true}) {
    RebootStory story;
    story.world.run_for(2s);
    story.reboot();
    if (loses_disk) {
      story.host.computer.disk.restore({});
      story.note_other_host_disk();
    }
    const auto is_root = [](const auto& key) { return key.first.ends_with("disks/host/0"); };
    ASSERT_EQ(std::erase_if(story.world.etcd.keys, is_root), 1);
    ASSERT_FALSE(story.comes_up());
    EXPECT_THAT(story.waiting_for(), testing::HasSubstr("etcd has lost this host's record"));
    ASSERT_TRUE(story.host.daemon->override_start(loses_disk ? pb::TRUST_CATALOG : pb::TRUST_DISK));
    ASSERT_TRUE(story.comes_up()) << story.waiting_for();
    story.read_all(story.host);
  }
}

}  // namespace
}  // namespace tierswap::sim
