#include <gtest/gtest.h>

#include "journal/test_node.h"
#include "sim/run/test_known_bug.h"

namespace tierswap {
namespace {

TEST(WrittenBytes, CountTheWholeBlocksThatTheDriveGets) {
  sim::expect_known_bug("N4103", "blocks are counted in part", [] {
    constexpr uint64_t kBlocks = 16;
    JournalNode node(1, 4 * kMiB, kBlocks * kBlockSize);
    node.restart();
    node.commit();
    const uint64_t start = node.journal->offset_of(node.journal->allocate().value());
    const uint64_t before = node.journal->written_bytes();
    for (uint64_t at = start; at < start + kBlocks * kBlockSize; at += kBlockSize)
      node.journal->write({at, Bytes(100, 'd'), at + kBlockSize, std::make_shared<GapEdges>()});
    node.commit();
    EXPECT_GE(node.journal->written_bytes() - before, kBlocks * kBlockSize)
        << "blocks are counted in part";
  });
}

}  // namespace
}  // namespace tierswap
