// Bad blocks in segments of which a copy has been packed, while their owner is down.
#include <gtest/gtest.h>

#include "format/bitmap.h"
#include "format/segment.h"
#include "pool/manager/test_pool.h"
#include "sim/run/test_known_bug.h"

namespace tierswap {
namespace {

constexpr uint32_t kSlots = 60;
constexpr uint32_t kRecordBytes = 1500;
constexpr uint32_t kSpoiledSlot = 8;
constexpr uint64_t kFirstBallast = 100;

// One segment on nodes 0 and 1, of which every second record is dead.
struct HalfDeadSegment {
  HalfDeadSegment() {
    while (records.size() < kSlots)
      records.push_back(TestOwner::contents(records.size(), kRecordBytes));
    pb::Request request;
    pb::PutSegment& put = *request.mutable_put_segment();
    *put.mutable_name() = encode(TestOwner::name(1));
    put.set_data(encode_segment({}, TestOwner::name(1), {records.begin(), records.end()}));
    put.set_checksum(checksum(put.data()));
    put.set_slots(kSlots);
    put.set_partner(1);
    EXPECT_TRUE(outcome(owner.call(0, request)));
  }

  void release_on(uint32_t n) {
    Bytes needed;
    for (uint32_t slot = 0; slot < kSlots; slot += 2) set_bit(needed, slot);
    ASSERT_TRUE(owner.release(n, owner.sign_release(1, needed)));
  }
  void run_short_of_room() {
    uint64_t count = kFirstBallast;
    while (neighbour.put(0, 1, count)) ++count;
    pool.world.run_for(20s);
    for (; count >= kFirstBallast; --count) {
      for (const uint32_t n : {0, 1}) neighbour.drop(n, count);
    }
  }
  // Former extents may have the same bytes.
  void spoil_on(uint32_t n, uint32_t slot = kSpoiledSlot) {
    const ByteView bytes = ByteView(records[slot]).substr(0, 64);
    sim::Disk& disk = pool.nodes[n].computer.disk;
    const Bytes all = disk.durable().read(0, disk.size());
    for (size_t at = all.find(bytes); at != Bytes::npos; at = all.find(bytes, at + 1))
      disk.spoil(block_of(at), kBlockSize, sim::Damage::garbage);
    pool.world.run_for(100s);
    ASSERT_GT(pool.status(n).corrupt_segments(), 0);
  }

  TestPool pool{3, 4 * kMiB};
  TestOwner owner{pool};
  TestOwner neighbour{pool, 1};
  std::vector<Bytes> records;
};

TEST(PackedDamage, IsMendedOnANodeThatRepairsHaveFilled) {
  sim::expect_known_bug("N1981", "the record is not mended", [] {
    HalfDeadSegment run;
    for (const uint32_t n : {0, 1}) run.release_on(n);
    for (uint64_t count = kFirstBallast;
         run.neighbour.put(count % 3, (count + 1) % 3, count, count % 2 ? kBlockSize : 32 * kKiB);)
      ++count;
    run.pool.kill(2);
    run.pool.world.run_for(40s);
    run.spoil_on(0);
    EXPECT_TRUE(run.owner.read(0, 1, kSpoiledSlot * kRecordBytes, kRecordBytes) ==
                run.records[kSpoiledSlot])
        << "the record is not mended";
  });
}

TEST(PackedDamage, AWholeCopyWithoutAReleaseIsMendedFromAPackedOne) {
  sim::expect_known_bug("N1982", "the copy stays damaged", [] {
    HalfDeadSegment run;
    run.pool.kill(2);
    run.release_on(0);
    run.run_short_of_room();
    run.spoil_on(1);
    EXPECT_EQ(run.pool.status(1).damaged_segments(), 0) << "the copy stays damaged";
  });
}

// The block has a live record, a dead one, and the start of the summary.
TEST(PackedDamage, TheLastRecordOfAWholeCopyIsMendedFromAPackedOne) {
  sim::expect_known_bug("N1984", "the copy stays damaged", [] {
    HalfDeadSegment run;
    run.pool.kill(2);
    run.release_on(0);
    run.run_short_of_room();
    run.release_on(1);
    run.spoil_on(1, kSlots - 2);
    EXPECT_EQ(run.pool.status(1).damaged_segments(), 0) << "the copy stays damaged";
  });
}

}  // namespace
}  // namespace tierswap
