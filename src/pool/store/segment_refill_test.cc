#include <gtest/gtest.h>

#include "format/segment.h"
#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

constexpr uint32_t kGapOffset = 5008;
constexpr uint32_t kGapBytes = 30'000;

pb::Request refill_of(TestOwner& owner, Bytes data) {
  pb::Request request;
  pb::RefillSegment& refill = *request.mutable_refill_segment();
  *refill.mutable_name() = encode(TestOwner::name(1));
  *refill.mutable_generation() = encode(TestOwner::name(3));
  refill.add_offsets(kGapOffset);
  refill.add_lengths(data.size());
  refill.set_checksum(checksum(data));
  refill.set_data(std::move(data));
  refill.set_partner(1);
  owner.sign_request(request);
  return request;
}

// The partner stays down, so nothing could be mended from it.
TEST(Refilling, APowerLossAtAnyInstantDamagesNothing) {
  for (uint64_t instant = 0; instant < 160; ++instant) {
    TestPool pool(2, 4 * kMiB, instant);
    TestOwner owner(pool);
    ASSERT_TRUE(owner.put(0, 1, 1));
    sim::Computer& computer = pool.nodes[0].computer;
    computer.disk.write_latency = 10ms;
    {
      Peer peer(owner.computer.process, owner.computer.port, "pool/0", "pool/0");
      Scope calling;
      calling.spawn([](Peer& to, pb::Request request) -> Task<> {
        co_await to.call(std::move(request), 1s);
      }(peer, refill_of(owner, TestOwner::contents(2, kGapBytes))));
      pool.world.run_for(instant * 500us);
      computer.lose_power();
      pool.kill(1);
    }
    pool.start(0);

    pb::Request request;
    *request.mutable_suspect_segments()->add_names() = encode(TestOwner::name(1));
    owner.call(0, request);
    pool.world.run_for(1s);
    EXPECT_EQ(pool.status(0).corrupt_segments(), 0) << instant;
    const Bytes found = owner.read(0, 1).value();
    const Bytes gap = found.substr(kGapOffset, kGapBytes);
    EXPECT_TRUE(found == TestOwner::contents(1).replace(kGapOffset, kGapBytes, gap)) << instant;
  }
}

// Each block goes bad just as part of it is written, long after the refill has read it.
TEST(Refilling, AnUnreadableBlockStopsNothingAndKeepsItsLiveBytes) {
  TestPool pool(2, 4 * kMiB);
  TestOwner owner(pool);
  ASSERT_TRUE(owner.put(0, 1, 1));
  sim::Disk& disk = pool.nodes[0].computer.disk;
  disk.on_write = [&](const NvmWrite& write) {
    for (const uint64_t edge : {write.offset, write.offset + write.data.size()}) {
      if (edge % kBlockSize != 0) disk.spoil(block_of(edge), kBlockSize, sim::Damage::unreadable);
    }
  };
  const Bytes data = TestOwner::contents(2, kGapBytes);
  EXPECT_TRUE(outcome(owner.call(0, refill_of(owner, data))));
  disk.on_write = nullptr;
  pool.kill(1);
  EXPECT_TRUE(owner.read(0, 1) == TestOwner::contents(1).replace(kGapOffset, kGapBytes, data));
}

TEST(Refilling, ChangesNothingOnceAFenceHasOvertakenIt) {
  TestPool pool(2, 4 * kMiB);
  TestOwner owner(pool);
  ASSERT_TRUE(owner.put(0, 1, 1));
  pool.nodes[0].computer.disk.read_latency = 200ms;
  Peer peer(owner.computer.process, owner.computer.port, "pool/0", "pool/0");
  Future<pb::Reply> refilled = peer.call(refill_of(owner, TestOwner::contents(2, kGapBytes)), 20s);
  pool.world.run_for(20ms);
  owner.epoch = make_epoch(2, 0);
  owner.fence(0);
  ASSERT_FALSE(refilled.await_ready());
  EXPECT_TRUE(failed_with(outcome(pool.world.run(std::move(refilled))), Code::fenced));
  EXPECT_TRUE(owner.read(0, 1) == TestOwner::contents(1)) << "changed after the fence";
}

// The owner replaces the first of two records.
struct RefillingASlot : testing::Test {
  static Bytes segment_of(uint64_t first, uint64_t second) {
    const Bytes one = TestOwner::contents(first, 1000);
    const Bytes other = TestOwner::contents(second, 1000);
    return encode_segment({}, TestOwner::name(1), {one, other});
  }

  void store(const Bytes& segment) {
    pb::Request request;
    pb::PutSegment& put = *request.mutable_put_segment();
    *put.mutable_name() = encode(TestOwner::name(1));
    put.set_data(segment);
    put.set_checksum(checksum(segment));
    put.set_slots(2);
    put.set_partner(1);
    ASSERT_TRUE(outcome(owner.call(0, request)));
  }
  Result<> refill() {
    owner.summaries.refilled = SegmentView(TestOwner::name(1), refilled, 2).summary_digest();
    pb::Request request =
        refill_of(owner, refilled.substr(0, 1000) + refilled.substr(2000, summary_bytes(1)));
    pb::RefillSegment& refill = *request.mutable_refill_segment();
    refill.set_offsets(0, 0);
    refill.set_lengths(0, 1000);
    refill.add_offsets(2000);
    refill.add_lengths(summary_bytes(1));
    return outcome(owner.call(0, request));
  }
  void expect_refusal_of(const Bytes& segment) {
    store(segment);
    EXPECT_TRUE(failed_with(refill(), Code::conflict));
    for (const uint32_t n : {0, 1}) EXPECT_TRUE(owner.read(n, 1, 0, segment.size()) == segment);
  }

  const Bytes refilled = segment_of(3, 2);
  TestPool pool{2, 4 * kMiB};
  TestOwner owner{pool};
};

TEST_F(RefillingASlot, GivesTheSegmentThatItsOwnerHasSigned) {
  store(segment_of(1, 2));
  ASSERT_TRUE(refill());
  for (const uint32_t n : {0, 1}) EXPECT_TRUE(owner.read(n, 1, 0, refilled.size()) == refilled);
}

TEST_F(RefillingASlot, IsRefusedOnACopyWithAnotherSummary) { expect_refusal_of(segment_of(1, 4)); }

TEST_F(RefillingASlot, IsRefusedOnACopyThatLacksARecordOfThatSummary) {
  expect_refusal_of(segment_of(1, 2).replace(1500, 4, "none"));
}

// Only the first refill checks every record.
struct RefillingASlotAgain : RefillingASlot {
  Result<> change(const Bytes& result, uint32_t offset, uint32_t length) {
    store(segment_of(1, 2));
    EXPECT_TRUE(refill());
    owner.summaries.refilled = SegmentView(TestOwner::name(1), result, 2).summary_digest();
    pb::Request request = refill_of(owner, result.substr(offset, length));
    pb::RefillSegment& again = *request.mutable_refill_segment();
    *again.mutable_base() = again.generation();
    *again.mutable_generation() = encode(TestOwner::name(5));
    again.set_offsets(0, offset);
    return outcome(owner.call(0, request));
  }
};

TEST_F(RefillingASlotAgain, TakesNewRecordsWithTheirSlots) {
  EXPECT_TRUE(change(segment_of(3, 4), 1000, 1000 + summary_bytes(2)));
}

TEST_F(RefillingASlotAgain, IsRefusedIfItSpoilsTheEndOfARecordThatStays) {
  EXPECT_TRUE(failed_with(change(Bytes(refilled).replace(1999, 1, "?"), 1999, 1), Code::conflict));
}

TEST_F(RefillingASlotAgain, IsRefusedIfANewSlotLacksItsRecord) {
  const uint32_t slot = summary_bytes(1);
  EXPECT_TRUE(failed_with(change(segment_of(3, 4), 2000 + slot, slot), Code::conflict));
}

}  // namespace
}  // namespace tierswap
