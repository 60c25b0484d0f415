#include "host/recovery/version_order.h"

#include <gtest/gtest.h>

#include "host/recovery/tuning.h"

namespace tierswap {
namespace {

constexpr VmId kVm{7};

struct VersionsOfRuns : testing::Test {
  // Returns the new run's first version.
  Version restart(bool was_unchanged = false) {
    add_version_seed(std::exchange(disk, {}), was_unchanged, ++runs, disk);
    return Version{kMemoryVersionBit | (version_base(disk, kVm) + 1)};
  }
  bool is_later(Version one, Version other) { return VersionOrder(disk, kVm).is_later(one, other); }

  pb::HostChange::StartState disk;
  uint64_t runs = 0;
};

TEST_F(VersionsOfRuns, AreInTheOrderOfTheirRuns) {
  std::vector<Version> versions;
  for (int run = 0; run < tuning::kOrderedRuns; ++run) {
    versions.push_back(restart());
    versions.push_back(Version{std::to_underlying(versions.back()) + UINT32_MAX});
  }
  for (size_t one = 0; one < versions.size(); ++one) {
    for (size_t other = 0; other < versions.size(); ++other)
      ASSERT_EQ(is_later(versions[one], versions[other]), one > other);
  }
  restart();
  EXPECT_EQ(disk.version_seeds_size(), tuning::kOrderedRuns);
}

TEST_F(VersionsOfRuns, HaveNoOrderForADiskThatHasMissedOne) {
  restart();
  const pb::HostChange::StartState copy = disk;
  const Version missed = restart();
  disk = copy;
  const Version own = restart();
  EXPECT_FALSE(is_later(own, missed) || is_later(missed, own));
}

TEST_F(VersionsOfRuns, KeepTheirOrderThroughACrashLoop) {
  const Version first = restart();
  restart();
  for (int run = 0; run < 1000; ++run) restart(/*was_unchanged=*/true);
  EXPECT_TRUE(is_later(restart(), first));
}

}  // namespace
}  // namespace tierswap
