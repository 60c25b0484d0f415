// How a journal treats a disk that another release has written.
#include <gmock/gmock.h>

#include "format/frame.h"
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
    replace(copy, changed);
  }
  void replace(size_t copy, const pb::Superblock& changed) {
    sim::Image image = computer.disk.durable();
    image.write(kCopies[copy], superblock_writes(changed, kSectorSize)[copy].data);
    computer.disk.restore(std::move(image));
  }
  // In both copies of the log, which has just one commit.
  void replace_log(const pb::Commit& commit) {
    const Bytes payload = commit.SerializeAsString();
    const Bytes frame = encode_frame({.commit = 1, .ends_commit = true, .payload = payload},
                                     superblock(0).frame_key());
    const uint64_t start = Extents(kDiskBytes, extent_bytes).offset_of(ExtentId{0});
    sim::Image image = computer.disk.durable();
    for (const uint64_t offset : {start, start + extent_bytes / 2}) image.write(offset, frame);
    computer.disk.restore(std::move(image));
  }
  void expect_refusal() {
    computer.disk.on_write = [](const NvmWrite&) { ADD_FAILURE() << "it wrote"; };
    const Result<> opened = open();
    ASSERT_FALSE(opened);
    EXPECT_THAT(opened.error().message, testing::HasSubstr("run the version that wrote it"));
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
      node.expect_refusal();
    }
  }
}

TEST(JournalUpgrade, SoDoesASuperblockWithAnUnknownField) {
  UsedDisk node(1, kDiskFormat);
  pb::Superblock later = node.superblock(0);
  pb::Superblock::GetReflection()->MutableUnknownFields(&later)->AddVarint(9999, 1);
  node.replace(0, later);
  node.expect_refusal();
}

TEST(JournalUpgrade, SoDoesACommitWithMoreFields) {
  pb::Commit present;
  present.set_incarnation(1);
  present.set_number(1);
  pb::Commit later = present;
  pb::Commit::GetReflection()->MutableUnknownFields(&later)->AddVarint(9999, 1);
  for (const pb::Commit* commit : {&present, &later}) {
    UsedDisk node(1, kOldestDiskFormat);
    node.replace_log(*commit);
    if (commit == &present) {
      EXPECT_TRUE(node.open());
    } else {
      node.expect_refusal();
    }
  }
}

}  // namespace
}  // namespace tierswap
