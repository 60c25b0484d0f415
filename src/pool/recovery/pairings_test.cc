#include "pool/recovery/pairings.h"

#include <gtest/gtest.h>

#include "registry/record_json.h"
#include "registry/registry.h"
#include "sim/computer.h"

namespace tierswap {
namespace {

struct PairingsTest : testing::Test {
  PairingsTest() {
    computer.boot();
    journal.emplace(computer.machine(), state, Journal::Options{"pool/0", 16 * kKiB});
    EXPECT_TRUE(world.run(journal->open()));
    EXPECT_TRUE(world.run(journal->start()));
  }

  sim::World world;
  sim::Computer computer{world, "pool/0", 16 * kMiB};
  PoolState state;
  std::optional<Journal> journal;
};

TEST_F(PairingsTest, TheRecordOfANodeThatOutlivesManyPartnersFitsASwapAndRestoresThem) {
  constexpr uint32_t kRetired = 500;
  Pairings pairings(*journal, state);
  Pairings restored(*journal, state);
  pb::DiskRecord record;
  for (uint32_t partner = 1; partner <= kRetired; ++partner) {
    for (const uint64_t term : {uint64_t{2}, Pairings::kEveryTerm}) {
      pairings.bar(PoolNodeId{partner}, term);
      pairings.note_handed_over(PoolNodeId{partner});
      pairings.copy_to(record);
      EXPECT_EQ(handed_over_below(record, PoolNodeId{partner}), term);
    }
  }
  EXPECT_LT(2 * to_json("disks/pool/0", record, {}).value().value_or("").size(),
            KeyValue::kMaxSwapBytes);

  restored.restore(record);
  EXPECT_EQ(restored.min_term(PoolNodeId{kRetired}), Pairings::kEveryTerm);
  EXPECT_EQ(restored.handed_over_below(PoolNodeId{1}), Pairings::kEveryTerm);
}

TEST_F(PairingsTest, SoDoesTheRecordOfOneWhosePartnersHaveAllBeenAbsent) {
  Pairings pairings(*journal, state);
  pb::DiskRecord record;
  record.set_certificate(std::string(2000, 'c'));  // With room for the record's other fields.
  for (const uint64_t term : {uint64_t{3}, uint64_t{99}, Pairings::kEveryTerm}) {
    for (uint32_t partner = 1; partner < kMaxPoolNodeNumbers; ++partner) {
      pairings.bar(PoolNodeId{partner}, term);
      pairings.note_handed_over(PoolNodeId{partner});
    }
    pairings.copy_to(record);
    EXPECT_LT(2 * to_json("disks/pool/0", record, {}).value().value_or("").size(),
              KeyValue::kMaxSwapBytes);
    Pairings restored(*journal, state);
    restored.restore(record);
    for (uint32_t partner = 0; partner <= kMaxPoolNodeNumbers; ++partner) {
      const uint64_t expected = partner % kMaxPoolNodeNumbers == 0 ? 0 : term;
      ASSERT_EQ(handed_over_below(record, PoolNodeId{partner}), expected);
      ASSERT_EQ(restored.handed_over_below(PoolNodeId{partner}), expected);
    }
  }
}

}  // namespace
}  // namespace tierswap
