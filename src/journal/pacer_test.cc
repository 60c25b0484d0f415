#include "journal/pacer.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

constexpr Time kBegan{1s};
constexpr Time kEnded = kBegan + 200us;

TEST(Pacer, ALoneWriterNeverWaits) {
  Pacer pacer;
  pacer.note_read(kEnded);
  pacer.note_commit(kBegan, kEnded, 1);
  EXPECT_LE(pacer.plan(kEnded).waiters, 1);
}

TEST(Pacer, SmallCommitsWaitLongerWhileThereAreReads) {
  Pacer pacer;
  pacer.note_commit(kBegan, kEnded, 3);
  const Pacer::Plan undisturbed = pacer.plan(kEnded);
  pacer.note_read(kEnded);
  EXPECT_GT(pacer.plan(kEnded).waiters, undisturbed.waiters);
  EXPECT_GT(pacer.plan(kEnded).latest, undisturbed.latest);
}

TEST(Pacer, OneSlowCommitDoesNotHoldUpTheNext) {
  Pacer pacer;
  pacer.note_commit(kBegan, kBegan + 5s, 100);
  EXPECT_LE(pacer.plan(kBegan + 5s).latest, kBegan + 5s + 1ms);
}

}  // namespace
}  // namespace tierswap
