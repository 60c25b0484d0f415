#include "record/recording.h"

#include <gmock/gmock.h>

namespace tierswap {
namespace {

TEST(Recording, NumbersTheWrittenPagesDenselyAndFreesThemAll) {
  const std::vector<RecordedEvent> events{
      {0, 900, 1, 'R'},  {0, 900, 1, 'W'},    {10, 7, 1, 'R'}, {20, 500, 1, 'W'},
      {30, 900, 1, 'R'}, {40, 400, 200, 'F'}, {50, 0, 0, 'F'},
  };
  const Trace trace = trace_of(events, 1);
  EXPECT_EQ(trace.pages, 2);
  EXPECT_THAT(trace.accesses,
              testing::ElementsAre(Access{0us, 1, Op::write}, Access{20us, 0, Op::write},
                                   Access{30us, 1, Op::read}, Access{40us, 0, Op::free},
                                   Access{50us, 1, Op::free}));
}

TEST(Recording, AnExcerptKeepsTheLivePagesAndGivesAFreedPagesNumberToTheNextNewOne) {
  const std::vector<RecordedEvent> events{
      {0, 900, 1, 'W'},     {0, 700, 1, 'W'},  {0, 500, 1, 'W'},   {0, 800, 1, 'W'},
      {0, 700, 1, 'F'},     {100, 0, 0, 'B'},  {110, 900, 1, 'R'}, {110, 7, 1, 'R'},
      {120, 400, 200, 'F'}, {130, 30, 1, 'W'}, {140, 31, 1, 'W'},
  };
  const Trace trace = excerpt_of(events, 1);
  EXPECT_EQ(trace.pages, 4);
  EXPECT_THAT(trace.accesses,
              testing::ElementsAre(Access{10us, 2, Op::read}, Access{30us, 0, Op::write},
                                   Access{40us, 3, Op::write}));
}

}  // namespace
}  // namespace tierswap
