#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

std::vector<Bytes> disks_after_a_fill() {
  Script script;
  std::vector<Bytes> disks;
  for (Node* node : script.cluster.nodes()) {
    const Disk& disk = node->computer().disk;
    disks.push_back(disk.durable().read(0, disk.size()));
  }
  return disks;
}

// Different bytes change a run's course only once in about a thousand seeds, so a comparison of
// fingerprints would seldom notice them.
TEST(Determinism, ASeedLeavesTheSameBytesOnEveryDisk) {
  const std::vector<Bytes> first = disks_after_a_fill();
  for (int run = 0; run < 3; ++run) EXPECT_TRUE(disks_after_a_fill() == first);
}

}  // namespace
}  // namespace tierswap::sim
