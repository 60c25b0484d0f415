// Bad blocks in segments of which a copy has been packed, while their owner is down.
#include <gtest/gtest.h>

#include "format/bitmap.h"
#include "format/segment.h"
#include "pool/manager/test_pool.h"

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
  void fill_by_repairs() {
    for (uint64_t count = kFirstBallast;
         neighbour.put(count % 3, (count + 1) % 3, count, count % 2 ? kBlockSize : 32 * kKiB);)
      ++count;
    pool.kill(2);
    pool.world.run_for(40s);
  }
  bool serves_on(uint32_t n) {
    return owner.read(n, 1, kSpoiledSlot * kRecordBytes, kRecordBytes) == records[kSpoiledSlot];
  }
  void change_answers_of(uint32_t n, const std::function<void(pb::ReplicaQueryReply&)>& change) {
    pool.nodes[n].computer.port.tamper = [change](bool is_reply, Bytes& message) {
      if (pb::Reply reply;
          is_reply && reply.ParseFromString(message) && reply.has_replica_query()) {
        change(*reply.mutable_replica_query());
        message = reply.SerializeAsString();
      }
    };
  }
  void speak_protocol_6(uint32_t n) {
    pool.nodes[n].computer.port.protocol = 6;
    pool.nodes[n].computer.port.reset_connections();
    pool.world.run_for(2s);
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
  HalfDeadSegment run;
  for (const uint32_t n : {0, 1}) run.release_on(n);
  run.fill_by_repairs();
  run.spoil_on(0);
  EXPECT_TRUE(run.serves_on(0)) << "the record is not mended";
}

TEST(PackedDamage, AWholeCopyWithoutAReleaseIsMendedFromAPackedOne) {
  HalfDeadSegment run;
  run.pool.kill(2);
  run.pool.keep_releases_apart(true);
  run.release_on(0);
  run.run_short_of_room();
  run.pool.keep_releases_apart(false);
  run.spoil_on(1);
  EXPECT_EQ(run.pool.status(1).damaged_segments(), 0) << "the copy stays damaged";
}

// The block has a live record, a dead one, and the start of the summary.
TEST(PackedDamage, TheLastRecordOfAWholeCopyIsMendedFromAPackedOne) {
  HalfDeadSegment run;
  run.pool.kill(2);
  run.pool.keep_releases_apart(true);
  run.release_on(0);
  run.run_short_of_room();
  run.release_on(1);
  run.spoil_on(1, kSlots - 2);
  EXPECT_EQ(run.pool.status(1).damaged_segments(), 0) << "the copy stays damaged";
}

TEST(PackedDamage, ANodeThatRepairsHaveFilledStillLearnsARelease) {
  HalfDeadSegment run;
  run.release_on(0);
  run.pool.keep_releases_apart(true);
  run.fill_by_repairs();
  const uint64_t used = run.pool.status(1).used_bytes();
  run.spoil_on(1);
  ASSERT_EQ(run.pool.status(1).damaged_segments(), 1);
  ASSERT_EQ(run.pool.status(1).used_bytes(), used) << "it has room for a variant";
  run.pool.keep_releases_apart(false);
  run.pool.world.run_for(10s);
  EXPECT_EQ(run.pool.status(1).damaged_segments(), 0);
  EXPECT_TRUE(run.serves_on(1));
}

TEST(MissedRelease, ComesFromTheOtherHolderBeforeThatFails) {
  HalfDeadSegment run;
  const uint64_t whole = run.pool.status(1).used_bytes();
  run.pool.kill(2);
  run.release_on(0);
  run.pool.world.run_for(10s);
  run.pool.replace_disk(0);
  run.pool.start(0);
  run.pool.world.run_for(15s);
  run.run_short_of_room();
  EXPECT_LT(run.pool.status(1).used_bytes(), whole);
  EXPECT_TRUE(run.serves_on(1));
}

TEST(MissedRelease, CannotBeForgedByTheOtherHolder) {
  for (const bool is_of_another_segment : {false, true}) {
    HalfDeadSegment run;
    run.pool.kill(2);
    const pb::Release forged =
        is_of_another_segment ? run.owner.sign_release(2, {}) : run.neighbour.sign_release(1, {});
    run.change_answers_of(0, [&](pb::ReplicaQueryReply& said) {
      for (auto& answer : *said.mutable_answers()) *answer.mutable_release() = forged;
    });
    run.run_short_of_room();
    EXPECT_TRUE(run.serves_on(1));
  }
}

TEST(NodeOfProtocol6, KeepsTheOthersFromPackingOnlyWhileItAnswers) {
  HalfDeadSegment run;
  const uint64_t whole = run.pool.status(0).used_bytes();
  run.speak_protocol_6(2);
  run.pool.drain(2);  // So that it takes no segments. Without etcd it cannot leave.
  ASSERT_TRUE(run.pool.world.run_until(
      [&] { return run.pool.status(2).state() == pb::PoolMember::DRAINING; }));
  run.pool.nodes[2].computer.etcd.cut_off = true;
  run.release_on(0);
  run.run_short_of_room();
  EXPECT_EQ(run.pool.status(0).used_bytes(), whole);
  run.pool.kill(2);
  run.run_short_of_room();
  EXPECT_LT(run.pool.status(0).used_bytes(), whole);
}

TEST(NodeOfProtocol6, IsNamedByADrainOfPackedCopies) {
  HalfDeadSegment run;
  run.pool.kill(2);
  run.release_on(0);
  run.run_short_of_room();
  run.speak_protocol_6(1);
  run.pool.drain(0);
  run.pool.world.run_for(10s);
  EXPECT_TRUE(run.pool.status(0).waiting_for().contains("upgrade pool/1"));
}

TEST(PackedDamage, ADrainAdvisesStartingTheHostBeforeGivingAnythingUp) {
  HalfDeadSegment run;
  for (const uint32_t n : {1, 2}) run.pool.kill(n);
  run.spoil_on(0);
  run.pool.drain(0);
  run.pool.world.run_for(10s);
  const std::string said = run.pool.status(0).waiting_for();
  EXPECT_LT(said.find("start host/0"), said.find("--force")) << said;
}

TEST(PackedReads, ThatNobodyAwaitsDoNotHoldUpALaterOne) {
  HalfDeadSegment run;
  run.pool.kill(2);
  run.release_on(0);
  run.run_short_of_room();
  run.pool.nodes[0].computer.disk.reading.bytes_per_second = 4 * kRecordBytes;
  Peer peer(run.owner.computer.process, run.owner.computer.port, "pool/0", "pool/0");
  for (uint32_t length = kRecordBytes - 200; length < kRecordBytes; ++length) {
    pb::Request request;
    request.set_epoch(std::to_underlying(kFirstEpoch));
    *request.mutable_read_segment()->mutable_name() = encode(TestOwner::name(1));
    request.mutable_read_segment()->set_length(length);
    std::ignore = peer.call(request, 2s);
  }
  run.pool.world.run_for(12s);
  const Time began = run.pool.world.now();
  EXPECT_TRUE(run.serves_on(0));
  EXPECT_LT(run.pool.world.now() - began, 10s);
}

}  // namespace
}  // namespace tierswap
