#include "host/placement/naive_policy.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

TEST(NaivePolicy, RecentIsWarmerAcrossTheClocksWrap) {
  const auto policy = make_naive_policy();
  const auto ranking = policy->make_ranking();
  const Time wrap{std::chrono::milliseconds{1LL << 32}};
  Heat older;
  Heat newer;
  ranking->on_swap_out(older, Change::dirty, wrap - 1s);
  ranking->on_swap_out(newer, Change::dirty, wrap + 1s);
  EXPECT_GT(ranking->warmth(newer, 1, wrap + 2s), ranking->warmth(older, 1, wrap + 2s));
  EXPECT_GT(ranking->warmth(older, 1, wrap + 2s), ranking->warmth(Heat{}, 1, wrap + 2s));
}

}  // namespace
}  // namespace tierswap
