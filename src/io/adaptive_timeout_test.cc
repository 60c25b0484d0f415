#include "io/adaptive_timeout.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

TEST(AdaptiveTimeout, FollowsLastingSlownessButNotOneLateAnswer) {
  AdaptiveTimeout timeout(3ms, 1s);
  timeout.note_answer(1s);
  EXPECT_LT(timeout.get(), 10ms);
  for (int i = 0; i < 8; ++i) timeout.note_answer(200ms);
  EXPECT_GT(timeout.get(), 200ms);
  for (int i = 0; i < 100; ++i) timeout.note_answer(100us);
  EXPECT_EQ(timeout.get(), 3ms);
}

}  // namespace
}  // namespace tierswap
