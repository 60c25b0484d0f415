#include "replay/trace_variants.h"

#include <gmock/gmock.h>

#include <set>

namespace tierswap {
namespace {

using testing::ElementsAre;

Trace trace_with(const std::string& accesses) {
  return *parse_trace("time_us,op,page\n" + accesses);
}

TEST(TraceVariants, ScatteringKeepsWhichAccessesShareAPage) {
  const Trace trace = trace_with("0,R,0\n1,W,1\n2,R,2\n3,R,0\n");
  const Trace once = scattered(trace, 1000, 7);
  const std::vector<Access>& got = once.accesses;
  EXPECT_EQ(got[0].page, got[3].page);
  EXPECT_EQ((std::set{got[0].page, got[1].page, got[2].page}.size()), 3);
  EXPECT_EQ(got[1], (Access{1us, got[1].page, Op::write}));
  EXPECT_EQ(once.pages, std::ranges::max(got, {}, &Access::page).page + 1);
  EXPECT_EQ(got, scattered(trace, 1000, 7).accesses);
  EXPECT_NE(got, scattered(trace, 1000, 8).accesses);
}

TEST(TraceVariants, ABackupReadsEveryPageInEachPeriod) {
  EXPECT_EQ(with_backups(trace_with("1,W,1\n15,W,0\n"), 10us, 4us).accesses,
            trace_with("0,R,0\n1,W,1\n2,R,1\n10,R,0\n12,R,1\n15,W,0\n").accesses);
}

TEST(TraceVariants, RecencyWrapsAroundTheEndOfTheTrace) {
  const Trace trace = trace_with("0,R,3\n1,R,1\n2,R,0\n3,R,3\n4,R,4\n");
  EXPECT_THAT(pages_by_recency(trace, 6, 0us), ElementsAre(2, 5, 1, 0, 3, 4));
  EXPECT_THAT(pages_by_recency(trace, 6, 2us), ElementsAre(2, 5, 0, 4, 3, 1));
}

TEST(TraceVariants, RecencyKnowsOnlyThePastOfATraceThatDoesNotLoop) {
  const Trace trace = trace_with("0,R,3\n1,R,1\n2,R,0\n3,R,3\n4,R,4\n");
  EXPECT_THAT(pages_by_recency(trace, 6, 2us, false), ElementsAre(0, 2, 4, 5, 3, 1));
}

}  // namespace
}  // namespace tierswap
