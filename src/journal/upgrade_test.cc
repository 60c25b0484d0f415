// How a journal treats a disk that another release has written.
#include <gmock/gmock.h>

#include "journal/superblock.h"
#include "journal/test_node.h"

namespace tierswap {
namespace {

using testing::Each;

constexpr uint64_t kDiskBytes = 2 * kMiB;
constexpr std::array<uint64_t, 3> kCopies = {0, kBlockSize, kDiskBytes - kBlockSize};
constexpr uint64_t kHeaderBytes = 24;

struct UsedDisk : JournalNode {
  UsedDisk(uint64_t seed, uint32_t format) : JournalNode(seed, kDiskBytes) {
    restart();
    for (uint64_t counter = 0; counter < 100; ++counter) set(counter, counter + 1);
    commit();
    computer.kill();
    for (size_t copy = 0; copy < kCopies.size(); ++copy) set_format(copy, format);
  }

  pb::Superblock superblock(size_t copy) {
    const Bytes sector = computer.disk.durable().read(kCopies[copy], kSectorSize);
    pb::Superblock parsed;
    EXPECT_TRUE(
        parsed.ParseFromString(sector.substr(kHeaderBytes, load<uint64_t>(sector.substr(8)))));
    return parsed;
  }
  void set_format(size_t copy, uint32_t format) {
    pb::Superblock changed = superblock(copy);
    changed.set_format(format);
    sim::Image image = computer.disk.durable();
    image.write(kCopies[copy], superblock_writes(changed, kSectorSize)[copy].data);
    computer.disk.restore(std::move(image));
  }
  std::vector<uint32_t> formats() {
    return {superblock(0).format(), superblock(1).format(), superblock(2).format()};
  }
};

TEST(JournalUpgrade, ATakeoverMayLosePowerAtAnyPoint) {
  std::set<std::vector<uint32_t>> left_behind;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    UsedDisk node(seed, kOldestDiskFormat);
    const auto acknowledged = node.state.values;
    node.computer.disk.on_write = [&](const NvmWrite& write) {
      if (std::ranges::count(kCopies, write.offset) == 0)
        EXPECT_THAT(node.formats(), Each(kDiskFormat)) << "it wrote at " << write.offset;
    };
    node.computer.boot();
    node.journal.emplace(node.computer.machine(), node.state,
                         Journal::Options{"mine", node.extent_bytes});
    ASSERT_TRUE(node.world.run(node.journal->open()));
    EXPECT_THAT(node.formats(), Each(kOldestDiskFormat));
    {
      Scope starting;
      starting.spawn([](Journal& journal) -> Task<> {
        std::ignore = co_await journal.start();
      }(*node.journal));
      node.world.run_for(1us * seed);
      node.computer.lose_power();
    }
    left_behind.insert(node.formats());

    node.restart();
    ASSERT_EQ(node.state.values, acknowledged) << seed;
    EXPECT_THAT(node.formats(), Each(kDiskFormat));
    node.set(0, 0);
    node.commit();
  }
  EXPECT_GT(left_behind.size(), 2U) << "no takeover was torn";
}

TEST(JournalUpgrade, TheRollbackMarkerStillConfirmsADiskThatIsTakenOver) {
  UsedDisk node(1, kOldestDiskFormat);
  ASSERT_TRUE(node.open());
  EXPECT_TRUE(node.journal->has_own_marker());
}

TEST(JournalUpgrade, OneCopyInAnUnknownFormatLeavesTheDiskUntouched) {
  for (const uint32_t format : {kOldestDiskFormat - 1, kDiskFormat + 1}) {
    for (size_t copy = 0; copy < kCopies.size(); ++copy) {
      UsedDisk node(1, kDiskFormat);
      node.set_format(copy, format);
      node.computer.disk.on_write = [](const NvmWrite&) { ADD_FAILURE() << "it wrote"; };
      EXPECT_TRUE(failed_with(node.open(), Code::invalid));
    }
  }
}

}  // namespace
}  // namespace tierswap
