#include "replay/trace.h"

#include <gmock/gmock.h>

namespace tierswap {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

std::string error_of(std::string_view text) { return parse_trace(text).error().message; }

TEST(Trace, ReadsAccessesAndSkipsComments) {
  const auto trace = parse_trace("# by hand\ntime_us,op,page\r\n0,W,7\n# a pause\n5,R,2\n5,F,7");
  ASSERT_TRUE(trace);
  EXPECT_THAT(trace->accesses, ElementsAre(Access{0us, 7, Op::write}, Access{5us, 2, Op::read},
                                           Access{5us, 7, Op::free}));
  EXPECT_EQ(trace->pages, 8);
  EXPECT_EQ(trace->length(), 5us);
}

TEST(Trace, NamesTheLineThatIsWrong) {
  EXPECT_THAT(error_of("#\n0,W,1\n"), StartsWith("line 2: expected the header"));
  EXPECT_THAT(error_of("time_us,op,page\n-1,W,1\n"), StartsWith("line 2: time_us"));
  EXPECT_THAT(error_of("time_us,op,page\n1,X,1\n"), StartsWith("line 2: op"));
  EXPECT_THAT(error_of("time_us,op,page\n1,W,1,2\n"), StartsWith("line 2: page"));
  EXPECT_THAT(error_of("time_us,op,page\n1,W,4294967296\n"), StartsWith("line 2: page"));
  EXPECT_EQ(error_of("time_us,op,page\n2,W,1\n1,W,1\n"), "line 3: time_us must not decrease");
}

TEST(Trace, NeedsAnAccess) { EXPECT_FALSE(parse_trace("time_us,op,page\n")); }

}  // namespace
}  // namespace tierswap
