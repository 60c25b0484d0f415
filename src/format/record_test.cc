#include "format/record.h"

#include <gtest/gtest.h>

#include "format/plain.h"
#include "format/segment.h"

namespace tierswap {
namespace {

const PackedPage kContents{"a tenant's secret, which no disk may see"};

TEST(Record, OpensOnlyAsThePageVersionAndVmItWasSealedFor) {
  Sealer sealer("secret", VmId{1});
  const Bytes record = sealer.seal(7, Version{9}, 0, kContents);
  EXPECT_FALSE(record.contains("secret"));
  EXPECT_EQ(sealer.open(7, Version{9}, record).value_or(PackedPage{}).bytes, kContents.bytes);
  EXPECT_FALSE(sealer.open(8, Version{9}, record));
  EXPECT_FALSE(sealer.open(7, Version{8}, record));
  EXPECT_FALSE(Sealer("secret", VmId{2}).open(7, Version{9}, record));
  EXPECT_FALSE(Sealer("another", VmId{1}).open(7, Version{9}, record));
}

TEST(Record, NoticesAnyChangedByte) {
  Sealer sealer("secret", VmId{1});
  const Bytes record = sealer.seal(7, Version{9}, 0, kContents);
  for (size_t i = 0; i < sizeof(RecordHeader) + kContents.bytes.size(); ++i) {
    Bytes damaged = record;
    damaged[i] ^= 1;
    EXPECT_FALSE(sealer.open(7, Version{9}, damaged)) << i;
  }
}

TEST(Record, OnePagePackedInTwoFormsIsSealedUnderTwoNonces) {
  Bytes page;
  while (page.size() < kPageSize) page += std::to_string(page.size() % 97);
  page.resize(kPageSize);
  Sealer sealer("secret", VmId{1});
  std::set<uint32_t> salts;
  for (const Effort effort : {Effort::quick, Effort::thorough}) {
    const Bytes record = sealer.seal(7, Version{9}, 0, pack(page, effort));
    EXPECT_EQ(unpacked(sealer.open(7, Version{9}, record).value_or(PackedPage{})), page);
    salts.insert(load<RecordHeader>(record).salt);
  }
  EXPECT_EQ(salts.size(), 2U);
}

TEST(Segment, SummaryListsItsRecordsUnderItsOwnNameOnly) {
  Sealer sealer("secret", VmId{1});
  const Bytes first = sealer.seal(7, Version{9}, 0, kContents);
  const Bytes second = sealer.seal(3, Version{10}, 0, kContents);
  const Serial name{Epoch{1}, 2};
  const Bytes summary = encode_segment(name, {first, second}).substr(first.size() + second.size());
  const auto slots = decode_summary(name, summary).value_or(std::vector<SlotSummary>());
  ASSERT_EQ(slots.size(), 2U);
  EXPECT_EQ(slots[1].page, 3U);
  EXPECT_EQ(slots[1].record_bytes, second.size());
  EXPECT_FALSE(decode_summary({Epoch{1}, 3}, summary));
}

}  // namespace
}  // namespace tierswap
