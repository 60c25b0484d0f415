#include "format/catalog_update.h"

#include <gtest/gtest.h>

#include <random>

namespace tierswap {
namespace {

Serial serial(uint64_t count) { return {Epoch{1}, count}; }

// Each segment is described by one number.
using Segments = std::map<Serial, uint32_t>;

struct Sending : testing::Test {
  // Adds, changes or removes so many segments.
  void make_catalog(size_t changes, uint64_t names) {
    std::vector<Serial> changed;
    while (changed.size() < changes) {
      const Serial name = changed.emplace_back(serial(1 + random() % names));
      random() % 3 == 0 ? void(made.erase(name)) : void(made[name] = random());
    }
    history.note(serial(++number), std::move(changed));
  }

  pb::CatalogUpdate send(size_t part_segments) {
    pb::Catalog head;
    *head.mutable_number() = encode(serial(number));
    std::map<Serial, std::pair<Serial, uint32_t>> named;
    for (const auto& segment : made) named.emplace(segment.first, segment);
    pb::CatalogUpdate update =
        next_update(head, named, history, cursor, part_segments, [](auto segment, auto& entry) {
          *entry.mutable_name() = encode(segment.first);
          entry.set_bytes(segment.second);
        });
    if (!has_base(update)) received.clear();
    for (const pb::Serial& name : update.removed()) received.erase(decode(name));
    for (const auto& entry : update.catalog().segments())
      received[decode(entry.name())] = entry.bytes();
    cursor = cursor_after(update);
    return update;
  }

  std::mt19937 random{1};  // NOLINT(cert-msc*)
  uint64_t number = 0;
  Segments made;
  CatalogHistory history{20};
  CatalogCursor cursor;
  Segments received;
};

TEST_F(Sending, TheLastPartLeavesTheSendersCatalogHoweverThatHasChangedMeanwhile) {
  int completed = 0;
  for (int round = 0; round < 2000; ++round) {
    do {
      make_catalog(random() % 8, 50);
    } while (random() % 2 == 0);
    if (is_unfinished(send(5))) continue;
    ASSERT_EQ(received, made);
    ++completed;
  }
  EXPECT_GT(completed, 100);
}

TEST_F(Sending, ADifferenceThatNoMessageCouldHoldGoesInParts) {
  make_catalog(1, 1);
  send(kSegmentsPerCatalogPart);
  make_catalog(kMaxSegmentsPerDifference, 100'000);
  EXPECT_TRUE(has_base(send(kSegmentsPerCatalogPart)));
  make_catalog(kMaxSegmentsPerDifference + 1, 100'000);
  EXPECT_FALSE(has_base(send(kSegmentsPerCatalogPart)));
}

}  // namespace
}  // namespace tierswap
