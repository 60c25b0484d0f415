// An expected failure is recognised by its own message, and by nothing else that was printed.

#include "sim/run/test_known_bug.h"

#include "base/result.h"

namespace tierswap::sim {
namespace {

void mention_the_bug() {
  std::puts("the known words");
  std::fflush(nullptr);
}

TEST(KnownBugMark, AnotherFailureIsNotCoveredByEarlierOutput) {
  const ScriptEnd end = play_in_child([] {
    mention_the_bug();
    ADD_FAILURE() << "a stale page";
    ADD_FAILURE() << "the known words";
  });
  EXPECT_EQ(end.kind, ScriptEnd::Kind::failed);
  EXPECT_TRUE(end.message.contains("a stale page"));
  EXPECT_FALSE(end.message.contains("the known words"));
}

TEST(KnownBugMark, NorIsABrokenInvariant) {
  const ScriptEnd end = play_in_child([] {
    mention_the_bug();
    broken("another invariant");
  });
  EXPECT_EQ(end.kind, ScriptEnd::Kind::failed);
  EXPECT_TRUE(end.message.contains("another invariant"));
  EXPECT_FALSE(end.message.contains("the known words"));
}

TEST(KnownBugMark, ACrashASkipAndAPassAreToldApart) {
  EXPECT_EQ(play_in_child([] { std::raise(SIGKILL); }).kind, ScriptEnd::Kind::crashed);
  EXPECT_EQ(play_in_child([] { GTEST_SKIP(); }).kind, ScriptEnd::Kind::skipped);
  EXPECT_EQ(play_in_child(mention_the_bug).kind, ScriptEnd::Kind::passed);
}

}  // namespace
}  // namespace tierswap::sim
