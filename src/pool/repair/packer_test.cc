// Copies without their released records: what they serve, and how they are copied and mended.
#include <gtest/gtest.h>

#include "format/segment.h"
#include "pool/manager/test_pool.h"
#include "pool/store/stored_segment.h"

namespace tierswap {
namespace {

// One segment on nodes 0 and 1, whose records do not line up with sectors or blocks.
struct Packing : testing::Test {
  static constexpr uint32_t kSlots = 60;
  static constexpr uint32_t kRecordBytes = 1500;
  static constexpr uint64_t kFirstBallast = 100;

  Packing() {
    pool.keep_releases_apart(true);
    while (records.size() < kSlots)
      records.push_back(TestOwner::contents(records.size(), kRecordBytes));
    pb::Request request;
    *request.mutable_put_segment() = put_of(image());
    request.mutable_put_segment()->set_partner(1);
    EXPECT_TRUE(outcome(owner.call(0, request)));
    whole = used(0);
  }

  Bytes image() const {
    return encode_segment({}, TestOwner::name(1), {records.begin(), records.end()});
  }
  static pb::PutSegment put_of(Bytes data) {
    pb::PutSegment put;
    *put.mutable_name() = encode(TestOwner::name(1));
    put.set_checksum(checksum(data));
    put.set_data(std::move(data));
    put.set_slots(kSlots);
    return put;
  }
  static Bytes every(uint32_t step) {
    Bytes slots;
    for (uint32_t slot = 0; slot < kSlots; slot += step) set_bit(slots, slot);
    return slots;
  }
  uint64_t used(uint32_t n) const { return pool.status(n).used_bytes(); }
  void keep_every(uint32_t step, uint32_t n) {
    ASSERT_TRUE(owner.release(n, owner.sign_release(1, every(step), TestOwner::name(next_count))));
  }
  // Another host fills both nodes for a while.
  void run_short_of_room() {
    uint64_t count = kFirstBallast;
    while (neighbour.put(0, 1, count)) ++count;
    pool.world.run_for(20s);
    for (; count >= kFirstBallast; --count) {
      for (const uint32_t n : {0, 1}) neighbour.drop(n, count);
    }
  }
  bool serves_every(uint32_t step, uint32_t n) {
    for (uint32_t slot = 0; slot < kSlots; slot += step) {
      if (owner.read(n, 1, slot * kRecordBytes, kRecordBytes) != records[slot]) return false;
    }
    return owner.read(n, 1, kSlots * kRecordBytes, summary_bytes(kSlots)) ==
           image().substr(kSlots * kRecordBytes);
  }
  // Former extents may have the same bytes.
  void spoil(uint32_t n, ByteView bytes) {
    sim::Disk& disk = pool.nodes[n].computer.disk;
    const Bytes all = disk.durable().read(0, disk.size());
    for (size_t at = all.find(bytes); at != Bytes::npos; at = all.find(bytes, at + 1))
      disk.spoil(block_of(at), kBlockSize, sim::Damage::garbage);
  }
  // The other node stays down, so the ballast's host carries its puts.
  void pack_alone(uint32_t n) {
    pool.start(n);
    keep_every(2, n);
    pb::Request request;
    request.mutable_relay()->set_other(1 - n);
    pb::PutSegment& put = *request.mutable_put_segment() = put_of(image());
    uint64_t count = kFirstBallast;
    do {
      *put.mutable_name() = encode(TestOwner::name(++count));
    } while (outcome(neighbour.call(n, request)));
    pool.world.run_for(20s);
    for (; count > kFirstBallast; --count) neighbour.drop(n, count);
    ASSERT_LT(used(n), whole);
    pool.kill(n);
  }
  Result<> refill(uint32_t slot, uint32_t count = 1) {
    for (uint32_t each = slot; each < slot + count; ++each)
      records[each] = TestOwner::contents(1000 + each, kRecordBytes);
    const Bytes refilled = image();
    pb::Request request;
    pb::RefillSegment& refill = *request.mutable_refill_segment();
    *refill.mutable_name() = encode(TestOwner::name(1));
    *refill.mutable_generation() = encode(TestOwner::name((next_count += 2) - 1));
    for (const ByteRange range :
         {ByteRange{uint64_t{slot} * kRecordBytes, uint64_t{count} * kRecordBytes},
          ByteRange{kSlots * kRecordBytes + summary_bytes(slot), summary_bytes(count)}}) {
      refill.add_offsets(range.offset);
      refill.add_lengths(range.length);
      *refill.mutable_data() += refilled.substr(range.offset, range.length);
    }
    refill.set_checksum(checksum(refill.data()));
    refill.set_partner(1);
    owner.summaries.refilled = SegmentView(TestOwner::name(1), refilled, kSlots).summary_digest();
    return outcome(owner.call(0, request));
  }
  // With the key of node 0. The copy omits this record.
  Result<> offer_without(uint32_t slot, const std::optional<pb::Release>& release) {
    pool.kill(0);
    sim::Computer& thief = pool.nodes[0].computer;
    thief.boot();
    pb::Request request;
    pb::PutSegment& copy = *request.mutable_copy_segment();
    copy = put_of(image().replace(size_t{slot} * kRecordBytes, kRecordBytes, kRecordBytes, '\0'));
    copy.add_omitted_offsets(slot * kRecordBytes);
    copy.add_omitted_lengths(kRecordBytes);
    if (release) *copy.mutable_release() = *release;
    const std::string name = node_name(PoolNodeId{1});
    Peer peer(thief.process, thief.port, name, name);
    return outcome(pool.world.run(peer.call(request, 10s)));
  }

  TestPool pool{2, 4 * kMiB};
  TestOwner owner{pool};
  TestOwner neighbour{pool, 1};
  std::vector<Bytes> records;
  uint64_t next_count = 2;
  uint64_t whole = 0;
};

TEST_F(Packing, WaitsUntilRoomIsShortAndOutlastsRestarts) {
  keep_every(2, 0);
  pool.start(0);
  pool.world.run_for(30s);
  EXPECT_EQ(used(0), whole);
  run_short_of_room();
  pool.start(0);
  pool.world.run_for(70s);
  EXPECT_LT(used(0), whole * 6 / 10);
  EXPECT_EQ(pool.status(0).corrupt_segments(), 0);
  EXPECT_EQ(pool.single_copy_bytes(), 0);
  EXPECT_TRUE(serves_every(2, 0));
  EXPECT_TRUE(serves_every(1, 1)) << "it has had no release";
}

TEST_F(Packing, IsRepeatedForALaterReleaseButNotUndoneByAnEarlierOne) {
  for (const uint32_t step : {2, 4, 2}) {
    keep_every(step, 0);
    run_short_of_room();
  }
  EXPECT_LT(used(0), whole / 3);
  pool.replace_disk(1);
  pool.start(1);
  pool.world.run_for(20s);
  EXPECT_EQ(used(1), used(0));
  EXPECT_TRUE(serves_every(4, 1));
}

TEST_F(Packing, SparesARecordThatARefillPutInAReleasedSlot) {
  const pb::Release before = owner.sign_release(1, every(2), TestOwner::name(next_count));
  ASSERT_TRUE(owner.release(0, before));
  ASSERT_TRUE(refill(1));
  ASSERT_TRUE(owner.release(1, before));
  run_short_of_room();
  EXPECT_TRUE(serves_every(1, 0) && serves_every(1, 1));
}

TEST_F(Packing, ARefillThatOnlyTheWholeCopyTakesReachesTheOtherByRepair) {
  keep_every(2, 1);
  run_short_of_room();
  EXPECT_FALSE(refill(1));
  pool.world.run_for(5s);
  EXPECT_TRUE(serves_every(1, 0) && serves_every(1, 1));
  EXPECT_EQ(used(1), whole);
}

TEST_F(Packing, NoReadMissesTheCopyMeanwhile) {
  keep_every(2, 0);
  for (uint64_t count = kFirstBallast; neighbour.put(0, 1, count);) ++count;
  sim::Disk& disk = pool.nodes[0].computer.disk;
  disk.read_latency = disk.write_latency = 50ms;
  const uint64_t before = used(0);
  for (const Time end = pool.world.now() + 20s; pool.world.now() < end;)
    ASSERT_TRUE(serves_every(2, 0));
  EXPECT_LT(used(0), before);
}

TEST_F(Packing, KeepsTheWholeCopyIfTheNewOneReadsWrong) {
  keep_every(2, 0);
  sim::Disk& disk = pool.nodes[0].computer.disk;
  disk.on_write = [&](const NvmWrite& write) {
    if (ByteView(write.data).starts_with(records[0]))
      pool.nodes[0].computer.process.post([&disk] { disk.reads_fail = true; });
  };
  disk.on_read = [&](uint64_t, uint64_t) { disk.reads_fail &= disk.reads_missed == 0; };
  run_short_of_room();
  ASSERT_GT(disk.reads_missed, 0);
  EXPECT_EQ(used(0), whole);
  EXPECT_TRUE(serves_every(1, 0));
}

TEST_F(Packing, OutlastsTheRetirementOfTheCopysOwner) {
  for (uint64_t count = kFirstBallast; neighbour.put(0, 1, count);) ++count;
  pool.world.run_for(1s);
  const uint64_t before = used(0);
  pool.nodes[0].computer.disk.read_latency = 4s;
  keep_every(2, 0);
  ASSERT_TRUE(pool.world.run_until([&] { return used(0) > before; }, 60s));
  sim::Computer admin(pool.world, "admin");
  Registry registry(admin.etcd);
  ASSERT_TRUE(pool.world.run(registry.put_retirement("host/0")));
  pool.world.run_for(20s);
  EXPECT_EQ(used(0), before - whole);
}

TEST_F(Packing, ACopyMayOmitOnlyWhatItsOwnerHasReleased) {
  pool.kill(0);
  owner.drop(1, 1);
  EXPECT_FALSE(offer_without(1, {}));
  EXPECT_FALSE(offer_without(2, owner.sign_release(1, every(2))));
  EXPECT_FALSE(offer_without(1, owner.sign_release(2, every(2))));
  EXPECT_FALSE(offer_without(1, neighbour.sign_release(1, every(2))));
  EXPECT_FALSE(offer_without(1, owner.sign_release(1, every(2), {})));
  EXPECT_FALSE(owner.release(1, neighbour.sign_release(1, every(2))));
  EXPECT_TRUE(offer_without(1, owner.sign_release(1, every(2))));
}

// Node 1 has missed a refill. Node 0 has lost one of its two new records, and an earlier one. The
// parameter says which of them has packed its copy.
struct PackedBesideAMissedRefill : Packing, testing::WithParamInterface<uint32_t> {};

TEST_P(PackedBesideAMissedRefill, TheOtherRecordsGetTwoCopies) {
  pool.world.run_for(1s);
  sim::Image before = pool.nodes[1].computer.disk.durable();
  ASSERT_TRUE(refill(4, 3));
  pool.kill(0);
  pool.replace_disk(1, std::move(before));
  const uint32_t packed = GetParam();
  pack_alone(packed);
  for (const uint32_t slot : {4, 20}) {
    sim::Disk& disk = pool.nodes[0].computer.disk;
    const Bytes all = disk.durable().read(0, disk.size());
    const ByteView start = ByteView(records[slot]).substr(0, 64);
    for (size_t at = all.find(start); at != Bytes::npos; at = all.find(start, at + 1))
      disk.flip_bit(at);
  }
  for (const uint32_t n : {0, 1}) pool.start(n);
  pool.world.run_for(90s);
  EXPECT_EQ(pool.single_copy_bytes(), 0);
  pool.replace_disk(0);
  for (uint32_t slot = 0; slot < kSlots; slot += 2)
    EXPECT_EQ(owner.read(1, 1, slot * kRecordBytes, kRecordBytes) == records[slot], slot != 4)
        << slot;
}

INSTANTIATE_TEST_SUITE_P(Either, PackedBesideAMissedRefill, testing::Values(0U, 1U));

// Node 0 keeps every fourth record. The parameters say which node 1 keeps, and whether the segment
// has been refilled.
struct UnlikeCopies : Packing, testing::WithParamInterface<std::tuple<uint32_t, bool>> {
  UnlikeCopies() {
    const auto [step, is_refilled] = GetParam();
    EXPECT_TRUE(!is_refilled || refill(4));
    keep_every(4, 0);
    keep_every(step, 1);
    run_short_of_room();
    keep_every(4, 1);
  }
};

TEST_P(UnlikeCopies, MendEachOther) {
  spoil(0, ByteView(records[8]).substr(0, 64));
  spoil(1, ByteView(records[40]).substr(0, 64));
  pool.world.run_for(80s);
  for (const uint32_t n : {0, 1}) {
    EXPECT_GT(pool.status(n).corrupt_segments(), 0);
    EXPECT_EQ(pool.status(n).damaged_segments(), 0);
    EXPECT_TRUE(serves_every(4, n));
  }
  EXPECT_EQ(pool.single_copy_bytes(), 0);
}

TEST_P(UnlikeCopies, MendASummary) {
  spoil(0, image().substr(kSlots * kRecordBytes + summary_bytes(kSlots - 1)));
  pool.world.run_for(80s);
  EXPECT_GT(pool.status(0).corrupt_segments(), 0);
  EXPECT_EQ(pool.status(0).damaged_segments(), 0);
  EXPECT_TRUE(serves_every(4, 0));
}

TEST_P(UnlikeCopies, AreHandedOverByDrains) {
  for (const uint32_t n : {0, 1}) {
    pool.add_node();
    pool.drain(n);
    pool.world.run_for(40s);
    EXPECT_EQ(pool.status(n).state(), pb::PoolMember::LEFT);
  }
  EXPECT_TRUE(serves_every(4, 2) && serves_every(4, 3));
}

INSTANTIATE_TEST_SUITE_P(All, UnlikeCopies,
                         testing::Combine(testing::Values(1U, 2U, 4U), testing::Bool()));

}  // namespace
}  // namespace tierswap
