#include <gtest/gtest.h>

#include "base/limits.h"
#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

// Catalog `number` has `segments` segments, and each one's bitmap is `bytes` times that number.
struct Catalog {
  uint64_t number = 0;
  uint64_t segments = 0;
  uint64_t bytes = 8;
  uint64_t part_segments = 10;

  uint64_t parts() const { return divide_up(segments, part_segments); }
  pb::CatalogUpdate part(uint64_t index) const {
    const uint64_t after = index * part_segments;
    const uint64_t up_to = std::min(after + part_segments, segments);
    pb::CatalogUpdate update = TestOwner::catalog(number);
    for (uint64_t count = after + 1; count <= up_to; ++count) {
      pb::Catalog::Segment& segment = *update.mutable_catalog()->add_segments();
      *segment.mutable_name() = encode(TestOwner::name(count));
      segment.set_current(Bytes(bytes, static_cast<char>(number)));
    }
    if (index > 0) {
      *update.mutable_base() = encode(TestOwner::name(number));
      *update.mutable_after() = encode(TestOwner::name(after));
    }
    if (up_to < segments) *update.mutable_up_to() = encode(TestOwner::name(up_to));
    return update;
  }

  Result<> send(TestOwner& owner, uint64_t first = 0, uint64_t end = UINT64_MAX) const {
    for (uint64_t index = first; index < std::min(end, parts()); ++index) {
      if (const Result<> sent = owner.publish(0, 1, part(index)); !sent) return sent;
    }
    return {};
  }

  bool is_on(TestOwner& owner, uint32_t node) const {
    uint64_t found = 0;
    CatalogCursor cursor;
    do {
      const pb::CatalogUpdate reply = owner.fence(node, cursor);
      cursor = {decode(reply.catalog().number()), decode(reply.up_to())};
      for (const pb::Catalog::Segment& segment : reply.catalog().segments()) {
        if (segment.current() != Bytes(bytes, static_cast<char>(number))) return false;
        ++found;
      }
    } while (cursor.after != Serial{});
    return cursor.base.count == number && found == segments;
  }
};

void reboot(TestPool& pool, uint32_t node) {
  pool.nodes[node].computer.lose_power();
  pool.start(node);
  pool.world.run_for(2s);
}

struct CatalogParts : testing::Test {
  TestPool pool{2};
  TestOwner owner{pool};
  const Catalog earlier{.number = 1, .segments = 40};
  const Catalog later{.number = 2, .segments = 30};
};

TEST_F(CatalogParts, ShowOnlyOnceTheLastHasCome) {
  ASSERT_TRUE(earlier.send(owner));
  ASSERT_TRUE(later.send(owner, 0, 2));
  EXPECT_TRUE(earlier.is_on(owner, 0) && earlier.is_on(owner, 1));
  ASSERT_TRUE(later.send(owner, 2));
  EXPECT_TRUE(later.is_on(owner, 0) && later.is_on(owner, 1));
}

TEST_F(CatalogParts, AreRefusedOutOfOrderAndAfterARestart) {
  ASSERT_TRUE(earlier.send(owner));
  ASSERT_TRUE(later.send(owner, 0, 1));
  EXPECT_TRUE(failed_with(later.send(owner, 2), Code::conflict));
  reboot(pool, 0);
  EXPECT_TRUE(failed_with(later.send(owner, 1), Code::conflict));
  EXPECT_TRUE(earlier.is_on(owner, 0));
  EXPECT_TRUE(later.send(owner));
}

TEST_F(CatalogParts, OfAnEarlierCatalogWaitForThoseOfALaterOne) {
  ASSERT_TRUE(later.send(owner, 0, 1));
  EXPECT_TRUE(failed_with(earlier.send(owner), Code::conflict));
  pool.world.run_for(2s);
  EXPECT_TRUE(earlier.send(owner));
}

// Another host writes more and more in the middle of each draft, so that checkpoints begin and end
// at different points of it.
TEST_F(CatalogParts, SurviveCheckpointsAndPowerLoss) {
  TestOwner other(pool, 1);
  Catalog filler{.segments = 32, .bytes = 512, .part_segments = 32};
  for (uint64_t number = 1; number <= 24; ++number) {
    const Catalog catalog{.number = number, .segments = 2100 + 97 * number, .part_segments = 100};
    ASSERT_TRUE(catalog.send(owner, 0, 21));
    for (uint64_t i = 0; i < number; ++i) {
      ++filler.number;
      ASSERT_TRUE(filler.send(other));
    }
    ASSERT_TRUE(catalog.send(owner, 21));
    reboot(pool, number % 2);
    ASSERT_TRUE(catalog.is_on(owner, number % 2)) << number;
  }
}

TEST_F(CatalogParts, ReplaceACatalogOnAFullNodeButDoNotEnlargeIt) {
  Catalog catalog{.number = 1, .segments = 300};
  ASSERT_TRUE(catalog.send(owner));
  TestOwner other(pool, 1);
  for (uint64_t count = 1; other.put(0, 1, count, 100, true);) ++count;
  Catalog filler{.number = 1, .segments = 1};
  for (; filler.send(other); ++filler.number) filler.bytes += 256;

  for (++catalog.number; catalog.number < 10; ++catalog.number) {
    ASSERT_TRUE(catalog.send(owner));
    if (catalog.number % 3 == 0) reboot(pool, 0);
    EXPECT_TRUE(catalog.is_on(owner, 0));
  }
  catalog.segments *= 4;
  EXPECT_TRUE(failed_with(catalog.send(owner), Code::conflict));
}

TEST_F(CatalogParts, ADifferenceFitsEveryCatalogSinceItsBase) {
  ASSERT_TRUE(owner.publish(0, 1, TestOwner::catalog(5, {1, 2})));
  pb::CatalogUpdate update = TestOwner::catalog(9, {3});
  *update.mutable_base() = encode(TestOwner::name(6));
  EXPECT_TRUE(failed_with(owner.publish(0, 1, update), Code::conflict));
  *update.mutable_base() = encode(TestOwner::name(4));
  EXPECT_TRUE(owner.publish(0, 1, update));
  EXPECT_EQ(owner.fence(1).catalog().segments_size(), 3);
}

TEST(LargeCatalog, IsStoredAndTakenBackAlthoughNoMessageCouldHoldIt) {
  TestPool pool(2, kGiB);
  TestOwner owner(pool);
  const Catalog catalog{.number = 1,
                        .segments = 70'000,
                        .bytes = kMaxSegmentSlots / 8,
                        .part_segments = kSegmentsPerCatalogPart};
  ASSERT_GT(catalog.segments * catalog.bytes, kMaxMessageBytes);
  size_t largest = 0;
  pool.world.fabric.on_send = [&](const auto&, const auto&, ByteView message) {
    largest = std::max(largest, message.size());
  };
  ASSERT_TRUE(catalog.send(owner));
  pool.replace_disk(0);
  pool.start(0);
  ASSERT_TRUE(pool.world.run_until([&] { return pool.status(0).caught_up(); }, 60s));
  EXPECT_TRUE(catalog.is_on(owner, 0));
  EXPECT_LT(largest, 2 * kMiB);
}

TEST(CatalogLimits, AnEntryThatCouldNotBePassedOnIsRefusedAndChangesNothing) {
  TestPool pool(2, kGiB);
  TestOwner owner(pool);
  const Catalog sound{.number = 1, .segments = 1};
  ASSERT_TRUE(sound.send(owner));

  const auto pad = [](google::protobuf::Message* message) {
    message->GetReflection()->MutableUnknownFields(message)->AddLengthDelimited(99, Bytes(kMiB, 0));
  };
  std::vector<pb::CatalogUpdate> swollen(5, Catalog{.number = 2, .segments = 1}.part(0));
  swollen[0].mutable_catalog()->mutable_segments(0)->set_current(Bytes(12 * kMiB, 0));
  pad(swollen[1].mutable_catalog()->mutable_segments(0)->mutable_name());
  pad(swollen[2].mutable_catalog()->mutable_number());
  pad(swollen[3].mutable_catalog()->mutable_horizon());
  for (uint32_t node = 0; node < 100'000; ++node)
    (*swollen[4].mutable_catalog()->mutable_incarnations())[node] = 1;
  for (const pb::CatalogUpdate& update : swollen)
    EXPECT_TRUE(failed_with(owner.publish(0, 1, update), Code::conflict));
  EXPECT_TRUE(sound.is_on(owner, 0) && sound.is_on(owner, 1));
}

}  // namespace
}  // namespace tierswap
