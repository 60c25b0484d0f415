// In a pool of two whose host is down, both nodes end up with every record that either has right.
#include <gtest/gtest.h>

#include "format/segment.h"
#include "pool/manager/test_pool.h"
#include "pool/store/stored_segment.h"
#include "registry/names.h"
#include "sim/run/test_known_bug.h"

namespace tierswap {
namespace {

// Four records fill a block. The last one shares its block with the summary.
struct GoodRecords : testing::Test {
  static constexpr uint32_t kSlots = 13;
  static constexpr uint32_t kRecordBytes = kBlockSize / 4;

  GoodRecords() {
    while (records.size() < kSlots)
      records.push_back(TestOwner::contents(records.size(), kRecordBytes));
    pb::Request request;
    pb::PutSegment& put = *request.mutable_put_segment();
    *put.mutable_name() = encode(TestOwner::name(1));
    put.set_data(segment());
    put.set_checksum(checksum(put.data()));
    put.set_slots(kSlots);
    put.set_partner(1);
    EXPECT_TRUE(outcome(owner.call(0, request)));
    pool.world.run_for(1s);
  }

  Bytes segment() const {
    return encode_segment({}, TestOwner::name(1), {records.begin(), records.end()});
  }
  sim::Disk& disk(uint32_t n) { return pool.nodes[n].computer.disk; }
  uint64_t find(uint32_t n, uint64_t offset) {
    const Bytes block = segment().substr(block_of(offset), kBlockSize);
    if (!blocks.contains({n, block}))
      blocks[{n, block}] = disk(n).durable().read(0, disk(n).size()).find(block);
    EXPECT_NE(blocks.at({n, block}), Bytes::npos);
    return blocks.at({n, block}) + offset % kBlockSize;
  }
  void spoil_record(uint32_t n, uint32_t slot, uint32_t at = 0) {
    disk(n).flip_bit(find(n, slot * kRecordBytes + at));
  }
  void spoil_slot(uint32_t n, uint32_t slot) {
    disk(n).flip_bit(find(n, kSlots * kRecordBytes + summary_bytes(slot)));
  }

  // It puts new records into the first two slots.
  Result<> refill() {
    for (const uint32_t slot : {0, 1})
      records[slot] = TestOwner::contents(100 * (refills + 1) + slot, kRecordBytes);
    const Bytes refilled = segment();
    pb::Request request;
    pb::RefillSegment& refill = *request.mutable_refill_segment();
    *refill.mutable_name() = encode(TestOwner::name(1));
    if (refills > 0) *refill.mutable_base() = encode(TestOwner::name(1 + 2 * refills));
    *refill.mutable_generation() = encode(TestOwner::name(1 + 2 * ++refills));
    for (const ByteRange range :
         {ByteRange{0, 2 * kRecordBytes}, ByteRange{kSlots * kRecordBytes, summary_bytes(2)}}) {
      refill.add_offsets(range.offset);
      refill.add_lengths(range.length);
      *refill.mutable_data() += refilled.substr(range.offset, range.length);
    }
    refill.set_checksum(checksum(refill.data()));
    refill.set_partner(1);
    owner.summaries.refilled = SegmentView(TestOwner::name(1), refilled, kSlots).summary_digest();
    return outcome(owner.call(0, request));
  }
  // Node 1 is left stopped, with its disk from before the refill.
  void miss_a_refill() {
    sim::Image before = disk(1).durable();
    ASSERT_TRUE(refill());
    pool.replace_disk(1, std::move(before));
  }

  // With the key of node 0, which must be stopped.
  Result<> send_as_thief(uint32_t to, pb::PutSegment copy) {
    sim::Computer& thief = pool.nodes[0].computer;
    thief.boot();
    pb::Request request;
    copy.set_checksum(checksum(copy.data()));
    copy.set_slots(kSlots);
    copy.set_last_resort(true);
    *request.mutable_copy_segment() = std::move(copy);
    const std::string name = node_name(PoolNodeId{to});
    Peer peer(thief.process, thief.port, name, name);
    return outcome(pool.world.run(peer.call(request, 10s)));
  }

  bool serves(uint32_t n, uint32_t slot) {
    pb::Request request;
    pb::ReadSegment& read = *request.mutable_read_segment();
    *read.mutable_name() = encode(TestOwner::name(1));
    read.set_offset(slot * kRecordBytes);
    read.set_length(kRecordBytes);
    for (;; read.set_variant(read.variant() + 1)) {
      const pb::Reply reply = owner.call(n, request);
      if (reply.data() == records[slot]) return true;
      if (!reply.has_more_variants()) return false;
    }
  }
  // Node 1 has the former first slot, which a recovery must not take for the present one.
  void expect_only_under_its_generation(const Bytes& former) {
    pb::Request request;
    pb::ReadSegment& read = *request.mutable_read_segment();
    *read.mutable_name() = encode(TestOwner::name(1));
    read.set_offset(kSlots * kRecordBytes);
    read.set_length(summary_bytes(1));
    std::set<Serial> generations;
    for (bool has_more = true; has_more; read.set_variant(read.variant() + 1)) {
      const pb::Reply reply = owner.call(1, request);
      if (reply.data() == former.substr(read.offset(), read.length()))
        generations.insert(decode(reply.generation()));
      has_more = reply.has_more_variants();
    }
    EXPECT_EQ(generations, std::set{Serial{}});
  }
  void expect_two_copies_of_all_but(const std::set<uint32_t>& lost) {
    EXPECT_EQ(pool.single_copy_bytes(), 0) << "it has segments with one copy";
    for (uint32_t slot = 0; slot < kSlots; ++slot) {
      for (const uint32_t n : {0, 1})
        EXPECT_EQ(serves(n, slot), !lost.contains(slot)) << n << " " << slot;
    }
  }

  uint64_t refills = 0;
  std::vector<Bytes> records;
  std::map<std::pair<uint32_t, Bytes>, uint64_t>
      blocks;  // Where each lay when it was first looked for.
  TestPool pool{2, 4 * kMiB};
  TestOwner owner{pool};
};

TEST_F(GoodRecords, GetTwoCopiesBesideAMissedRefill) {
  miss_a_refill();
  spoil_record(0, 0);
  pool.start(1);
  pool.world.run_for(90s);
  expect_two_copies_of_all_but({0});
}

// The first block is bad on both nodes, and each has a record in it that the other lacks.
TEST_F(GoodRecords, SoDoThoseThatOnlyTheOutdatedCopyHas) {
  const uint64_t third = find(1, 3 * kRecordBytes);
  miss_a_refill();
  for (const uint32_t slot : {0, 2}) spoil_record(0, slot);
  disk(1).flip_bit(third);
  pool.start(1);
  pool.world.run_for(90s);
  expect_two_copies_of_all_but({0});
}

TEST_F(GoodRecords, AndOneThatOnlyItHasAndMisreadsForAWhile) {
  const uint64_t sector = find(1, 2 * kRecordBytes);
  miss_a_refill();
  for (const uint32_t slot : {0, 2}) spoil_record(0, slot);
  disk(1).on_read = [&](uint64_t, uint64_t) {
    disk(1).misread(sector, sim::Disk::Misread::wrong_bytes);
  };
  pool.start(1);
  pool.world.run_for(90s);
  disk(1).on_read = nullptr;
  disk(1).read_right_again(sector);
  pool.world.run_for(30s);
  expect_two_copies_of_all_but({0});
}

// The first later copy leaves the misread block as a variant, which the second must not cost.
TEST_F(GoodRecords, AlsoIfItMissesAnotherRefillMeanwhile) {
  const uint64_t sector = find(1, 5 * kRecordBytes);
  miss_a_refill();
  spoil_record(0, 5);
  disk(1).on_read = [&](uint64_t, uint64_t) {
    disk(1).misread(sector, sim::Disk::Misread::wrong_bytes);
  };
  pool.start(1);
  pool.world.run_for(90s);
  miss_a_refill();
  pool.start(1);
  pool.world.run_for(90s);
  disk(1).on_read = nullptr;
  disk(1).read_right_again(sector);
  pool.world.run_for(90s);
  expect_two_copies_of_all_but({});
}

// A thief's copy has the signed summary, and nothing else.
TEST_F(GoodRecords, AForgeryWithHolesCostsNoneOfThem) {
  miss_a_refill();
  pool.kill(0);
  pool.start(1);
  pool.world.run_for(3s);
  pb::Request request;
  pb::PutSegment& copy = *request.mutable_copy_segment();
  *copy.mutable_name() = encode(TestOwner::name(1));
  *copy.mutable_generation() = encode(TestOwner::name(3));
  copy.set_generation_signature(sign_generation(owner.computer.signer, TestOwner::name(1),
                                                TestOwner::name(3), owner.summaries));
  copy.set_data(segment().replace(0, 3 * kBlockSize, 3 * kBlockSize, 'x'));
  copy.set_checksum(checksum(copy.data()));
  copy.set_slots(kSlots);
  copy.set_last_resort(true);
  copy.add_holes()->set_length(kBlockSize);
  sim::Computer& thief = pool.nodes[0].computer;
  thief.boot();
  Peer peer(thief.process, thief.port, "pool/1", "pool/1");
  EXPECT_TRUE(outcome(pool.world.run(peer.call(request, 10s))));
  for (uint32_t slot = 2; slot < kSlots; ++slot) EXPECT_TRUE(serves(1, slot)) << slot;
}

// A node hashes each hole, so a million would stop its loop for minutes.
TEST_F(GoodRecords, NoCopyHasAHoleTwice) {
  pool.kill(0);
  pb::PutSegment copy;
  *copy.mutable_name() = encode(TestOwner::name(2));
  copy.set_data(segment());
  for (int i = 0; i < 2; ++i) copy.add_holes()->set_length(kBlockSize);
  EXPECT_TRUE(failed_with(send_as_thief(1, copy), Code::invalid));
  copy.mutable_holes(1)->set_offset(kBlockSize);
  EXPECT_TRUE(send_as_thief(1, copy));
}

TEST_F(GoodRecords, GetTwoCopiesAlthoughALostOneBesideThemKeepsChanging) {
  spoil_record(0, 1);
  spoil_record(1, 2);
  for (uint32_t change = 0; change < 10; ++change) {
    for (const uint32_t n : {0, 1}) spoil_record(n, 0, 40 * change);
    spoil_record(0, 0, 500 + change);
    pool.world.run_for(70s);
  }
  expect_two_copies_of_all_but({0});
}

TEST_F(GoodRecords, NeedNoRoomIfBothNodesHaveTheSameOnes) {
  uint64_t last = 1;
  for (const uint64_t bytes : {64 * kKiB, kBlockSize}) {
    while (owner.put(0, 1, ++last, bytes, true)) continue;
  }
  for (const uint32_t n : {0, 1}) {
    spoil_record(n, 0);
    spoil_record(n, 0, 100 + n);
  }
  pool.world.run_for(90s);
  expect_two_copies_of_all_but({0});
}

// Both disks take the mended block, and go on misreading their half of the record.
TEST_F(GoodRecords, OneThatWasSplicedIsKeptAlthoughNeitherDiskCanKeepItsBlock) {
  for (const uint32_t n : {0, 1}) {
    disk(n).on_read = [this, n, sector = find(n, n * kSectorSize)](uint64_t, uint64_t) {
      disk(n).misread(sector, sim::Disk::Misread::wrong_bytes);
    };
  }
  pool.world.run_for(90s);
  expect_two_copies_of_all_but({});
}

TEST_F(GoodRecords, AVariantIsKeptForASummaryThatOnlyTheOtherNodeHas) {
  for (const uint32_t n : {0, 1}) spoil_record(n, 12);
  spoil_slot(1, 5);
  pool.world.run_for(90s);
  expect_two_copies_of_all_but({12});
}

TEST_F(GoodRecords, ARefillLeavesTheHolesAndTheirVariantsAsTheyAre) {
  for (const uint32_t n : {0, 1}) {
    spoil_record(n, 4);
    spoil_record(n, 5 + n);
  }
  pool.world.run_for(90s);
  const uint64_t used = pool.used_bytes();
  ASSERT_TRUE(refill());
  expect_two_copies_of_all_but({4});
  sim::Image image = disk(0).durable();
  image.write(find(0, 4 * kRecordBytes), records[4]);  // It reads right again.
  pool.replace_disk(0, std::move(image));
  pool.start(0);
  pool.world.run_for(20s);
  expect_two_copies_of_all_but({});
  EXPECT_EQ(pool.total(&pb::PoolNodeStatus::damaged_segments), 0);
  EXPECT_EQ(pool.used_bytes(), used - 2 * kBlockSize);
}

TEST_F(GoodRecords, NoRefillWritesIntoAHole) {
  for (const uint32_t n : {0, 1}) spoil_record(n, 3);
  EXPECT_TRUE(failed_with(refill(), Code::corrupt));
}

TEST_F(GoodRecords, GetTwoCopiesBesideAMissedRefillAndOneThatIsBadInBoth) {
  const uint64_t third = find(1, 3 * kRecordBytes);
  miss_a_refill();
  spoil_record(0, 3);
  disk(1).flip_bit(third);
  pool.start(1);
  pool.world.run_for(90s);
  expect_two_copies_of_all_but({3});
  EXPECT_EQ(pool.status(1).used_bytes(), 5 * kBlockSize);
  for (const uint32_t n : {0, 1}) owner.drop(n, 1);
  EXPECT_EQ(pool.used_bytes(), 0);
}

TEST_F(GoodRecords, OrBesideAMissedRefillAndABadSlot) {
  const Bytes former = segment();
  miss_a_refill();
  spoil_slot(0, 0);
  pool.start(1);
  pool.world.run_for(90s);
  expect_two_copies_of_all_but({});
  expect_only_under_its_generation(former);
  for (const uint32_t n : {0, 1}) {
    pool.replace_disk(n);
    pool.start(n);
    pool.world.run_for(90s);
    expect_two_copies_of_all_but({});
  }
}

// Only the outdated copy has the last record, and only the later one has the first two.
TEST_F(GoodRecords, OrIfTheLaterCopyHasLostAllSlotsAndARecord) {
  miss_a_refill();
  for (uint32_t slot = 0; slot < kSlots; ++slot) spoil_slot(0, slot);
  spoil_record(0, 12);
  pool.start(1);
  pool.world.run_for(90s);
  expect_two_copies_of_all_but({});
}

TEST_F(GoodRecords, OrIfBothHaveLostARecordBesideTheSummary) {
  const Bytes former = segment();
  const uint64_t last = find(1, 12 * kRecordBytes);
  miss_a_refill();
  spoil_record(0, 12);
  disk(1).flip_bit(last);
  pool.start(1);
  pool.world.run_for(90s);
  expect_two_copies_of_all_but({12});
  expect_only_under_its_generation(former);
  sim::Image image = disk(1).durable();
  image.write(last, records[12]);  // It reads right again.
  pool.replace_disk(1, std::move(image));
  pool.start(1);
  pool.world.run_for(90s);
  expect_two_copies_of_all_but({});
  EXPECT_EQ(pool.used_bytes(), 8 * kBlockSize);
}

TEST_F(GoodRecords, TheFormerBlocksGoOnceTheSummaryReadsRight) {
  miss_a_refill();
  const uint64_t sector = find(0, kSlots * kRecordBytes);
  disk(0).on_read = [&](uint64_t, uint64_t) {
    disk(0).misread(sector, sim::Disk::Misread::wrong_bytes);
  };
  pool.start(1);
  pool.world.run_for(90s);
  expect_two_copies_of_all_but({});
  disk(0).on_read = nullptr;
  disk(0).read_right_again(sector);
  pool.world.run_for(90s);
  expect_two_copies_of_all_but({});
  EXPECT_EQ(pool.used_bytes(), 8 * kBlockSize);
}

// A thief's copy has the signature of the later generation, and nothing else.
TEST_F(GoodRecords, AForgeryWithoutTheSummaryCostsNoRecordAndNoSlot) {
  const Bytes former = segment();
  const std::vector<Bytes> former_records = records;
  miss_a_refill();
  records = former_records;
  pool.kill(0);
  pool.start(1);
  pool.world.run_for(3s);
  pb::PutSegment copy;
  *copy.mutable_name() = encode(TestOwner::name(1));
  copy.set_generation_signature(sign_generation(owner.computer.signer, TestOwner::name(1),
                                                TestOwner::name(3), owner.summaries));
  copy.set_data(Bytes(former.size(), 'x'));
  copy.add_holes()->set_length(kBlockSize);
  const auto send = [&](uint64_t generation) {
    *copy.mutable_generation() = encode(TestOwner::name(generation));
    return send_as_thief(1, copy);
  };
  copy.mutable_holes(0)->set_checksum(block_checksum(Bytes(kBlockSize, 'x')));
  EXPECT_FALSE(send(2));  // It would pass for whole.
  copy.mutable_holes(0)->clear_checksum();
  EXPECT_TRUE(send(2));
  EXPECT_FALSE(send(3));
  pool.start(1);
  pool.world.run_for(90s);
  for (uint32_t slot = 0; slot < kSlots; ++slot) EXPECT_TRUE(serves(1, slot)) << slot;
  expect_only_under_its_generation(former);
  EXPECT_EQ(pool.status(1).damaged_segments(), 1);
}

// Damage has left some records with one copy, and the two nodes cannot make another by themselves.
struct WaitingRepair : GoodRecords {
  size_t copies_of(uint32_t slot) {
    size_t copies = 0;
    for (uint32_t n = 0; n < pool.nodes.size(); ++n) copies += serves(n, slot) ? 1 : 0;
    return copies;
  }
  Result<> may_be_removed(uint32_t n) {
    sim::Computer admin(pool.world, "admin");
    pb::Request request;
    request.mutable_verify_copies();
    const std::string name = node_name(PoolNodeId{n});
    Peer peer(admin.process, admin.port, name, name);
    return outcome(pool.world.run(peer.call(request, 60s)));
  }
  // Each has a variant of the second block, in which one record is lost.
  void give_both_a_variant() {
    for (const uint32_t n : {0, 1}) {
      spoil_record(n, 4);
      spoil_record(n, 5 + n);
    }
    pool.world.run_for(90s);
  }

  // The wait costs no record, shows in the status, and keeps `pool rm` from taking the first node.
  void expect_safe_wait(const std::set<uint32_t>& lost) {
    for (const uint32_t restarted : {0, 1}) {
      pool.start(restarted);
      pool.world.run_for(90s);
      EXPECT_GT(pool.single_copy_bytes(), 0);
      for (uint32_t slot = 0; slot < kSlots; ++slot)
        EXPECT_EQ(copies_of(slot) > 0, !lost.contains(slot)) << slot;
    }
    EXPECT_TRUE(failed_with(may_be_removed(0), Code::conflict));
  }
  void expect_second_copies_with_a_third_node(const std::set<uint32_t>& lost) {
    pool.add_node();
    pool.world.run_for(90s);
    for (uint32_t slot = 0; slot < kSlots; ++slot)
      EXPECT_EQ(copies_of(slot) >= 2, !lost.contains(slot)) << slot;
  }
};

TEST_F(WaitingRepair, ForRoomCostsNoRecordAndEndsWithIt) {
  uint64_t last = 1;
  for (const uint64_t bytes : {64 * kKiB, kBlockSize}) {
    while (owner.put(0, 1, ++last, bytes, true)) continue;
  }
  for (const uint32_t n : {0, 1}) {
    spoil_record(n, 0);
    spoil_record(n, 1 + n);
  }
  expect_safe_wait({0});
  for (const uint32_t n : {0, 1}) {
    for (const uint64_t name : {2, 3, 4}) owner.drop(n, name);
  }
  pool.world.run_for(10s);
  expect_two_copies_of_all_but({0});
}

// Without a right summary, each version of a bad block takes a variant.
TEST_F(WaitingRepair, BesideAsManyVariantsAsABlockMayHaveCostsNoRecord) {
  for (uint32_t round = 0; round <= kMaxVariantsOfBlock; ++round) {
    for (const uint32_t n : {0, 1}) spoil_slot(n, round);
    spoil_slot(round % 2, kSlots - 1);
    pool.world.run_for(70s);
  }
  expect_safe_wait({});
  expect_second_copies_with_a_third_node({});
}

TEST_F(WaitingRepair, OfAnOutdatedCopyWithAVariantBesideADamagedSummaryCostsNoRecord) {
  give_both_a_variant();
  miss_a_refill();
  spoil_slot(0, 0);
  pool.start(1);
  expect_safe_wait({4});
  expect_second_copies_with_a_third_node({4});
}

TEST_F(WaitingRepair, BesideADamagedSummaryEndsWithoutAThirdNode) {
  sim::expect_known_bug("L14", "the second copy waits", [this] {
    give_both_a_variant();
    miss_a_refill();
    spoil_slot(0, 0);
    pool.start(1);
    pool.world.run_for(180s);
    EXPECT_EQ(pool.single_copy_bytes(), 0) << "the second copy waits";
  });
}

TEST_F(WaitingRepair, OfAnOutdatedCopyWithAVariantEndsWithoutAThirdNode) {
  give_both_a_variant();
  miss_a_refill();
  for (const uint32_t restarted : {1, 0, 1}) {
    pool.start(restarted);
    pool.world.run_for(90s);
    expect_two_copies_of_all_but({4});
  }
}

TEST_F(WaitingRepair, DoesNotKeepANewNodeEmpty) {
  for (uint64_t name = 2; name < 50; ++name) ASSERT_TRUE(owner.put(0, 1, name));
  give_both_a_variant();
  miss_a_refill();
  spoil_slot(0, 0);
  pool.start(1);
  pool.add_node();
  pool.world.run_for(180s);
  ASSERT_GT(pool.single_copy_bytes(), 0);
  EXPECT_GT(pool.status(2).used_bytes(), pool.used_bytes() / 4);
}

// Node 1 is gone. Node 2 has extents of 16 KiB, and node 0 has the only copy, in extents of 4 KiB.
struct GoodRecordsOnUnlikeDisks : GoodRecords {
  GoodRecordsOnUnlikeDisks() {
    pool.nodes.emplace_back(pool.world, 2, 40 * kMiB);
    pool.start(2);
    pool.world.run_for(5s);
    pool.kill(1);
  }

  void expect_all_on(uint32_t n, const std::set<uint32_t>& lost) {
    for (uint32_t slot = 0; slot < kSlots; ++slot)
      EXPECT_EQ(serves(n, slot), !lost.contains(slot)) << n << " " << slot;
  }
  void misread_for_a_while(uint64_t sector) {
    disk(0).on_read = [&](uint64_t, uint64_t) {
      disk(0).misread(sector, sim::Disk::Misread::wrong_bytes);
    };
    pool.world.run_for(90s);
    disk(0).on_read = nullptr;
    disk(0).read_right_again(sector);
    pool.world.run_for(90s);
    for (const uint32_t n : {0, 2}) expect_all_on(n, {});
    EXPECT_EQ(pool.single_copy_bytes(), 0);
    EXPECT_EQ(pool.total(&pb::PoolNodeStatus::damaged_segments), 0);
  }
};

TEST_F(GoodRecordsOnUnlikeDisks, AreCopiedToLargerExtentsAndBack) {
  spoil_record(0, 5);
  pool.world.run_for(90s);
  expect_all_on(2, {5});
  EXPECT_EQ(pool.single_copy_bytes(), 0);
  EXPECT_EQ(pool.status(2).damaged_segments(), 1);

  pool.replace_disk(0);
  pool.replace_disk(1);
  for (const uint32_t n : {0, 1}) pool.start(n);
  pool.world.run_for(90s);
  EXPECT_EQ(pool.single_copy_bytes(), 0);
  pool.kill(2);
  expect_all_on(serves(0, 0) ? 0 : 1, {5});
}

TEST_F(GoodRecordsOnUnlikeDisks, TheirCopyGoesOnceTwoAreWhole) {
  spoil_record(0, 5);
  pool.world.run_for(90s);
  expect_all_on(2, {5});
  pool.start(1);
  pool.world.run_for(90s);
  for (const uint32_t n : {0, 1}) expect_all_on(n, {});
  EXPECT_EQ(pool.single_copy_bytes(), 0);
  EXPECT_EQ(pool.status(2).used_bytes(), 0);
}

TEST_F(GoodRecordsOnUnlikeDisks, TheyCountAsCopiedBesideABadSlot) {
  spoil_slot(0, 0);
  pool.world.run_for(90s);
  expect_all_on(2, {});
  EXPECT_EQ(pool.single_copy_bytes(), 0);
}

TEST_F(GoodRecordsOnUnlikeDisks, AlsoIfBothThenGoBadBesideIt) {
  spoil_slot(0, 0);
  pool.world.run_for(90s);
  disk(2).flip_bit(find(2, 0) + 12 * kRecordBytes);
  spoil_record(0, 12, 100);
  pool.world.run_for(150s);
  EXPECT_EQ(pool.single_copy_bytes(), 0);
}

TEST_F(GoodRecordsOnUnlikeDisks, OrIfTheLargerExtentGoesBadElsewhere) {
  sim::expect_known_bug("N917", "counts as single", [this] {
    spoil_slot(0, 0);
    pool.world.run_for(90s);
    spoil_record(2, 0);
    pool.world.run_for(90s);
    expect_all_on(2, {});
    EXPECT_EQ(pool.single_copy_bytes(), 0) << "it counts as single";
  });
}

TEST_F(GoodRecordsOnUnlikeDisks, AndOnceTheFirstCopyReadsRightAgain) {
  misread_for_a_while(find(0, 5 * kRecordBytes));
}

TEST_F(GoodRecordsOnUnlikeDisks, OrOnceItsSummaryDoes) {
  misread_for_a_while(find(0, kSlots * kRecordBytes));
}

TEST_F(GoodRecordsOnUnlikeDisks, OrOnceARecordAndItsSlotDo) {
  sim::expect_known_bug("N917", "counts as single", [this] {
    const uint64_t record = find(0, 5 * kRecordBytes);
    const uint64_t slot = find(0, kSlots * kRecordBytes + summary_bytes(5));
    disk(0).on_read = [&](uint64_t, uint64_t) {
      for (const uint64_t at : {record, slot}) disk(0).misread(at, sim::Disk::Misread::wrong_bytes);
    };
    pool.world.run_for(90s);
    disk(0).on_read = nullptr;
    for (const uint64_t at : {record, slot}) disk(0).read_right_again(at);
    pool.world.run_for(90s);
    for (const uint32_t n : {0, 2}) expect_all_on(n, {});
    EXPECT_EQ(pool.single_copy_bytes(), 0) << "it counts as single";
  });
}

TEST_F(GoodRecordsOnUnlikeDisks, NoForgeryReplacesTheirCopy) {
  spoil_record(0, 5);
  spoil_slot(0, 7);
  pool.world.run_for(90s);
  pool.kill(0);
  pb::PutSegment copy;
  *copy.mutable_name() = encode(TestOwner::name(1));
  for (const uint32_t slot : {0, 5, 7}) {
    const Bytes real = std::exchange(records[slot], TestOwner::contents(200, kRecordBytes));
    copy.set_data(segment());
    records[slot] = real;
    EXPECT_TRUE(failed_with(send_as_thief(2, copy), Code::conflict)) << slot;
  }
  copy.set_data(segment().replace(0, 1, 1, static_cast<char>(~records[0][0])));
  EXPECT_TRUE(failed_with(send_as_thief(2, copy), Code::conflict));
  expect_all_on(2, {5});
  copy.set_data(segment());
  EXPECT_TRUE(send_as_thief(2, copy));
  expect_all_on(2, {});
}

}  // namespace
}  // namespace tierswap
