#include "host/daemon/guest_presets.h"

#include <gtest/gtest.h>

#include "io/linux/linux_loop.h"
#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

constexpr const char* kUuid = "0b6c1a52-7e0f-4c7b-9d53-52f1c0a4e9aa";

class GuestPresetsTest : public testing::Test {
 protected:
  GuestPresetsTest() { opt_out_.set_is_opted_out(true); }
  GuestPresets next_daemon() { return {loop_, scratch_ / "presets"}; }

  ScratchFolder scratch_;
  LinuxLoop loop_;
  pb::GuestPreset opt_out_;
};

TEST_F(GuestPresetsTest, OneOutlastsTheDaemonUntilItIsCleared) {
  EXPECT_TRUE(loop_.run(next_daemon().set(kUuid, opt_out_)));
  EXPECT_TRUE(next_daemon().find("0B6C1A52-7E0F-4C7B-9D53-52F1C0A4E9AA").value().is_opted_out());
  EXPECT_TRUE(failed_with(next_daemon().find(""), Code::not_found));
  EXPECT_TRUE(loop_.run(next_daemon().set(kUuid, std::nullopt)));
  EXPECT_TRUE(failed_with(next_daemon().find(kUuid), Code::not_found));
}

TEST_F(GuestPresetsTest, AnEmptiedFileIsAnErrorUntilItIsSetAgain) {
  EXPECT_TRUE(loop_.run(next_daemon().set(kUuid, opt_out_)));
  std::filesystem::resize_file(scratch_ / "presets" / kUuid, 0);
  GuestPresets presets = next_daemon();
  EXPECT_TRUE(failed_with(presets.find(kUuid), Code::io));
  EXPECT_TRUE(loop_.run(presets.set(kUuid, opt_out_)));
  EXPECT_TRUE(presets.find(kUuid));
}

}  // namespace
}  // namespace tierswap
