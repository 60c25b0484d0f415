#include "host/placement/naive_policy.h"

#include <gtest/gtest.h>

#include <set>

namespace tierswap {
namespace {

struct TouchedPages final : AccessBits {
  bool take(PageNo page) override { return pages.erase(page) > 0; }
  std::set<PageNo> pages;
};

TEST(NaivePolicy, RecentIsWarmerAcrossTheClocksWrap) {
  const auto policy = make_naive_policy();
  const auto ranking = policy->make_ranking();
  const Time wrap{std::chrono::milliseconds{1LL << 32}};
  Heat older;
  Heat newer;
  ranking->on_swap_out(older, wrap - 1s);
  ranking->on_swap_out(newer, wrap + 1s);
  EXPECT_GT(ranking->warmth(newer, 1, wrap + 2s), ranking->warmth(older, 1, wrap + 2s));
  EXPECT_GT(ranking->warmth(older, 1, wrap + 2s), ranking->warmth(Heat{}, 1, wrap + 2s));
}

TEST(NaivePolicy, EvictsInOrderButSparesTouchedPages) {
  TouchedPages touched;
  const auto policy = make_naive_policy();
  const auto resident = policy->make_resident_set(8, &touched);
  for (const PageNo page : {0, 1, 2, 3}) resident->insert(page, Need::read, {});
  touched.pages = {0};
  resident->erase(2);
  EXPECT_EQ(resident->evict({}), 1);
  EXPECT_EQ(resident->evict({}), 3);
  EXPECT_EQ(resident->evict({}), 0);
  EXPECT_EQ(resident->evict({}), std::nullopt);
}

}  // namespace
}  // namespace tierswap
