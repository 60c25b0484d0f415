#include "io/adaptive_timeout.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

TEST(AdaptiveTimeout, FollowsLastingSlownessButNotOneLateAnswer) {
  AdaptiveTimeout patience(3ms, 1s);
  patience.note_answer(1s);
  EXPECT_LT(patience.get(), 10ms);
  for (int i = 0; i < 8; ++i) patience.note_answer(200ms);
  EXPECT_GT(patience.get(), 200ms);
  for (int i = 0; i < 100; ++i) patience.note_answer(100us);
  EXPECT_EQ(patience.get(), 3ms);
}

}  // namespace
}  // namespace tierswap
