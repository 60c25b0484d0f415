#include "attach/hazards.h"

#include <gtest/gtest.h>

namespace tierswap::attach {
namespace {

TEST(Hazards, AreNamedByTheirFamily) {
  EXPECT_EQ(find_hazard(Subject::device, "driver", "vhost-user-rng-pci")->name, "vhost-user");
  EXPECT_EQ(find_hazard(Subject::blockdev, "file.driver", "nvme-io_uring")->name, "nvme");
  EXPECT_EQ(find_hazard(Subject::netdev, "vhost-user", "yes")->name, "vhost-user=on");
}

TEST(Hazards, NeedTheirOwnSubjectAndKey) {
  EXPECT_FALSE(find_hazard(Subject::device, "driver", "nvme"));
  EXPECT_FALSE(find_hazard(Subject::device, "id", "vhost-user0"));
  EXPECT_FALSE(find_hazard(Subject::blockdev, "aio", "io_uring"));
  EXPECT_FALSE(find_hazard(Subject::netdev, "vhost-user", "off"));
  EXPECT_FALSE(find_hazard(Subject::migration, "mode", "cpr-reboot"));
}

}  // namespace
}  // namespace tierswap::attach
