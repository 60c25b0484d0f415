#include "fleet/phases.h"

#include <gmock/gmock.h>

namespace tierswap {
namespace {

using testing::ElementsAre;

TEST(FleetPhases, CountFromTheFirstBeginningAndNameTheLast) {
  std::vector<Finish> finishes{{FleetPhase::repair, "pool/1", 500, 503, "copied", "b"}};
  for (int host = 20; host > 0; --host) {
    finishes.push_back({FleetPhase::fill, "host/" + std::to_string(host), 99.0 + host,
                        100.0 + 2 * host, "waited", "a"});
  }
  const Table table = phase_table(finishes);
  ASSERT_EQ(table.size(), 3);
  EXPECT_THAT(table[1], ElementsAre("fill", "20", "20.00", "36.00", "40.00"));
  EXPECT_THAT(table[2], ElementsAre("repair", "1", "3.00", "3.00", "3.00"));
  EXPECT_THAT(last_ones_text(finishes),
              testing::HasSubstr("fill: host/20 on a, which began at 19.00 s and waited"));
  EXPECT_EQ(phases_json(finishes)["fill"]["last_tenth"].size(), 2);
}

}  // namespace
}  // namespace tierswap
