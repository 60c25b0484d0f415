#include "journal/group_commit_delay.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

constexpr Time kBegan{1s};
constexpr Time kEnded = kBegan + 200us;

bool next_waits(size_t waiters, Time last_read) {
  GroupCommitDelay pacer;
  pacer.note_read(last_read);
  pacer.note_commit(kBegan, waiters);
  return pacer.next_start(kEnded) > kEnded;
}

TEST(GroupCommitDelay, SmallCommitsWaitOnlyWhileThereAreReads) {
  EXPECT_TRUE(next_waits(3, kBegan));
  EXPECT_FALSE(next_waits(3, kBegan - 500ms));
}

TEST(GroupCommitDelay, NeitherALoneWriterNorALargeGroupWaits) {
  EXPECT_FALSE(next_waits(1, kBegan));
  EXPECT_FALSE(next_waits(100, kBegan));
}

}  // namespace
}  // namespace tierswap
