// Repair in a pool whose room is taken by records that their owner has freed.
#include <gtest/gtest.h>

#include "format/bitmap.h"
#include "format/plain.h"
#include "format/segment.h"
#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

constexpr uint64_t kNodeBytes = 32 * kMiB;
constexpr uint32_t kSegments = 144;
constexpr uint32_t kSlots = 64;

bool is_live(uint32_t slot) { return slot % 16 >= 7; }

Bytes segment_of(uint64_t count) {
  const RecordCipher cipher("secret", VmId{1});
  std::vector<Bytes> records;
  for (uint32_t slot = 0; slot < kSlots; ++slot) {
    const PageNo page = count * kSlots + slot;
    Bytes noise;
    while (noise.size() < kPageSize) noise += view_of(checksum(view_of(page), noise.size()));
    records.push_back(cipher.seal(page, Version{page}, 0, pack(noise)));
  }
  return encode_segment({}, TestOwner::name(count), {records.begin(), records.end()});
}

TEST(DeadRecords, OfAStoppedHostGiveWayToSecondCopies) {
  TestPool pool(3, kNodeBytes);
  TestOwner owner(pool);
  pb::CatalogUpdate update = TestOwner::catalog(1);
  uint64_t live_bytes = 0;
  for (uint32_t count = 1; count <= kSegments; ++count) {
    pb::Request request;
    pb::PutSegment& put = *request.mutable_put_segment();
    *put.mutable_name() = encode(TestOwner::name(count));
    put.set_data(segment_of(count));
    put.set_checksum(checksum(put.data()));
    put.set_slots(kSlots);
    put.set_partner((count + 1) % 3);
    ASSERT_TRUE(outcome(owner.call(count % 3, request)));

    pb::Catalog::Segment& entry = *update.mutable_catalog()->add_segments();
    *entry.mutable_name() = put.name();
    entry.set_bytes(put.data().size());
    entry.set_slots(kSlots);
    for (uint32_t slot = 0; slot < kSlots; ++slot) {
      if (!is_live(slot)) continue;
      set_bit(*entry.mutable_current(), slot);
      live_bytes += kPageSize + 128;
    }
    for (const uint32_t holder : {count % 3, put.partner()})
      ASSERT_TRUE(owner.release(holder, owner.sign_release(count, entry.current())));
  }
  ASSERT_TRUE(owner.publish(0, 1, update));
  // This is how docs/promises.md defines that space remains.
  ASSERT_LE(live_bytes, (kNodeBytes - 4 * kMiB) * 85 / 100);

  pool.kill(2);
  pool.world.run_for(20s);
  EXPECT_EQ(pool.single_copy_bytes(), 0) << "live pages have no second copy";
}

}  // namespace
}  // namespace tierswap
