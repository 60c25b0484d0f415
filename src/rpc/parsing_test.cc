#include "rpc/parsing.h"

#include <gtest/gtest.h>

#include "base/limits.h"
#include "format/catalog_update.h"
#include "format/messages.pb.h"

namespace tierswap {
namespace {

TEST(Parsing, TakesTheLargestDifferenceOfACatalog) {
  const pb::Serial serial = encode(Serial{Epoch{UINT64_MAX}, UINT64_MAX});
  pb::Request request;
  pb::Catalog& catalog = *request.mutable_record_ledger()->mutable_catalog()->mutable_catalog();
  for (size_t i = 0; i < kMaxSegmentsPerDifference + kSegmentsPerCatalogPart; ++i) {
    pb::Catalog::Segment& entry = *catalog.add_segments();
    *entry.mutable_name() = *entry.mutable_generation() = serial;
    entry.set_bytes(kMaxSegmentBytes);
    entry.set_slots(kMaxSegmentSlots);
    entry.set_current(Bytes(kMaxSegmentSlots / 8, 'x'));
  }
  pb::Request parsed;
  EXPECT_GE(parse_bounded(request.SerializeAsString(), parsed), request.SpaceUsedLong());
  EXPECT_EQ(parsed.SerializeAsString(), request.SerializeAsString());
}

TEST(Parsing, RefusesMillionsOfEntriesNumbersOrUnknownFields) {
  constexpr int kMany = 5'000'000;
  std::vector<pb::Reply> swollen(3);
  for (int i = 0; i < kMany / 5; ++i) swollen[0].mutable_segments()->add_names();
  swollen[1].mutable_pool_node_status()->mutable_peers()->Resize(kMany, 0);
  auto* unknown = pb::Reply::GetReflection()->MutableUnknownFields(&swollen[2]);
  for (int i = 0; i < kMany; ++i) unknown->AddVarint(9999, 0);
  for (const pb::Reply& reply : swollen) {
    pb::Reply parsed;
    EXPECT_FALSE(parse_bounded(reply.SerializeAsString(), parsed));
    EXPECT_EQ(parsed.ByteSizeLong(), 0);
  }
}

}  // namespace
}  // namespace tierswap
