#include "sim/page_model.h"

#include <gtest/gtest.h>

namespace tierswap::sim {
namespace {

TEST(PageModel, OnlyTheLastAcknowledgedContentsAreRight) {
  PageModel page;
  page.acknowledge(page.begin(1));
  page.acknowledge(page.begin(2));
  EXPECT_FALSE(page.read(kZeros));
  EXPECT_FALSE(page.read(1));
  EXPECT_TRUE(page.read(2));
}

TEST(PageModel, OverlappingChangesGoEitherWayButOnlyOneWay) {
  PageModel page;
  const auto first = page.begin(1);
  page.acknowledge(page.begin(2));
  page.acknowledge(first);
  EXPECT_TRUE(page.may_hold(1));
  EXPECT_TRUE(page.read(2));
  EXPECT_FALSE(page.read(1));
}

TEST(PageModel, AnAbandonedChangeStaysOnceReadAndGoesOnceOverwritten) {
  PageModel page;
  page.abandon(page.begin(1));
  EXPECT_TRUE(page.read(kZeros));
  EXPECT_TRUE(page.read(1));
  EXPECT_FALSE(page.read(kZeros));
  page.abandon(page.begin(2));
  page.acknowledge(page.begin(3));
  EXPECT_FALSE(page.read(2));
}

TEST(PageModel, ARefusedChangeIsNeverRead) {
  PageModel page;
  EXPECT_TRUE(page.refuse(page.begin(1)));
  EXPECT_FALSE(page.read(1));
  const auto seen = page.begin(2);
  EXPECT_TRUE(page.read(2));
  EXPECT_FALSE(page.refuse(seen));
}

TEST(PageModel, OnlyAChangeBegunAfterTheDamageMakesThePageSafe) {
  PageModel page;
  const auto early = page.begin(1);
  page.mark_may_be_lost();
  page.acknowledge(early);
  EXPECT_TRUE(page.may_be_lost());
  page.acknowledge(page.begin(2));
  EXPECT_FALSE(page.may_be_lost());
}

}  // namespace
}  // namespace tierswap::sim
