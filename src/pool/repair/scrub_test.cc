#include <gmock/gmock.h>

#include "format/segment.h"
#include "pool/manager/test_pool.h"
#include "pool/store/stored_segment.h"

namespace tierswap {
namespace {

using testing::ElementsAre;

struct Scrubbing : testing::Test {
  Scrubbing() { EXPECT_TRUE(owner.put(0, 1, 1)); }

  // Where a byte of the segment lies on a node's disk.
  uint64_t find(uint32_t n, uint64_t offset) {
    const sim::Disk& disk = pool.nodes[n].computer.disk;
    return disk.durable().read(0, disk.size()).find(TestOwner::contents(1).substr(offset, 64));
  }
  void spoil(uint32_t n, uint64_t offset) { pool.nodes[n].computer.disk.flip_bit(find(n, offset)); }
  bool has(uint32_t n, uint32_t from, uint32_t to) {
    return owner.read(n, 1, from, to - from) == TestOwner::contents(1).substr(from, to - from);
  }
  size_t copies_of(uint32_t from, uint32_t to) {
    size_t copies = 0;
    for (uint32_t n = 0; n < pool.nodes.size(); ++n) copies += has(n, from, to) ? 1 : 0;
    return copies;
  }

  TestPool pool{3, 4 * kMiB};
  TestOwner owner{pool};
};

TEST_F(Scrubbing, ASuspectedCopyIsMendedAtOnce) {
  spoil(0, 20'000);
  pb::Request request;
  *request.mutable_suspect_segments()->add_names() = encode(TestOwner::name(1));
  owner.call(0, request);
  pool.world.run_for(100ms);
  EXPECT_THAT(owner.holders(1), ElementsAre(0, 1));
  EXPECT_EQ(pool.status(0).corrupt_segments(), 1);
  EXPECT_EQ(pool.status(0).damaged_segments(), 0);
}

TEST_F(Scrubbing, TwoCopiesThatAreBadInDifferentBlocksHealUnasked) {
  spoil(0, 100);
  pool.nodes[1].computer.disk.make_unreadable(find(1, 40'000));
  pool.world.run_for(70s);
  EXPECT_THAT(owner.holders(1), ElementsAre(0, 1));
}

// Linux cannot write part of a disk block that it cannot read, and a failed write stops the node.
TEST_F(Scrubbing, TheDiskBlockInWhichASegmentEndsIsWrittenWhole) {
  const Bytes segment = TestOwner::contents(2, 2 * kBlockSize + 1000);
  const Bytes end = segment.substr(segment.size() - 64);
  sim::Disk& disk = pool.nodes[0].computer.disk;
  int writes = 0;
  disk.on_write = [&](const NvmWrite& write) { writes += write.data.contains(end) ? 1 : 0; };
  ASSERT_TRUE(owner.put(0, 1, 2, segment.size()));
  disk.make_unreadable(disk.durable().read(0, disk.size()).find(end));
  pool.world.run_for(70s);
  EXPECT_EQ(owner.read(0, 2, 0, segment.size()), segment);
  EXPECT_EQ(writes, 2);
  EXPECT_EQ(disk.partial_writes, 0);
}

TEST_F(Scrubbing, ABlockThatStaysBadWhenRewrittenGetsAnotherCopy) {
  sim::Disk& disk = pool.nodes[0].computer.disk;
  disk.on_read = [&disk, sector = find(0, 100)](uint64_t, uint64_t) {
    disk.misread(sector, sim::Disk::Misread::wrong_bytes);
  };
  pool.world.run_for(70s);
  EXPECT_EQ(pool.status(0).damaged_segments(), 1);
  EXPECT_THAT(owner.holders(1), ElementsAre(1, 2));
}

// The device has lost a sector for good, but the kernel's cache still has the whole file.
class CachedDisk final : public Nvm {
 public:
  CachedDisk(sim::Disk& disk, uint64_t bad) : disk_(disk), bad_(bad) {}

  uint64_t size() const override { return disk_.size(); }
  bool is_new() const override { return disk_.is_new(); }
  Future<Result<Bytes>> read(uint64_t offset, uint64_t length) override {
    return disk_.read(offset, length);
  }
  Future<Result<Bytes>> read_uncached(uint64_t offset, uint64_t length) override {
    if (bad_ < offset || bad_ >= offset + length) return read(offset, length);
    const Promise<Result<Bytes>> failed;
    failed.set(fail(Code::io));
    return failed.future();
  }
  void read_here(std::span<NvmRead> reads, Callback meanwhile) override {
    disk_.read_here(reads, std::move(meanwhile));
  }
  Future<Result<>> persist(std::vector<NvmWrite> writes) override {
    return disk_.persist(std::move(writes));
  }
  void persist_apart(std::vector<NvmWrite> writes, std::function<void(Result<>)> done) override {
    disk_.persist_apart(std::move(writes), std::move(done));
  }

 private:
  sim::Disk& disk_;
  uint64_t bad_;
};

TEST_F(Scrubbing, ABlockThatOnlyTheKernelsCacheStillHasGetsAnotherCopy) {
  TestPool::Node& node = pool.nodes[0];
  CachedDisk disk(node.computer.disk, find(0, 100));
  pool.kill(0);
  node.computer.boot();
  const Machine own = node.computer.machine();
  node.running = std::make_unique<PoolNode>(
      Machine{own.loop, disk, own.rollback_marker, own.network, own.etcd, own.signer},
      PoolNodeOptions{"test", node.id, "pool/0", "pool/0"});
  ASSERT_TRUE(pool.world.run(node.running->start()));
  pool.world.run_for(70s);
  pool.kill(0);
  EXPECT_THAT(owner.holders(1), ElementsAre(1, 2));
}

TEST_F(Scrubbing, AThirdCopyGoesOnlyOnceTheOtherTwoHaveBeenReadAndMended) {
  pool.kill(1);
  pool.world.run_for(15s);
  spoil(1, 100);
  pool.start(1);
  pool.world.run_for(5s);
  EXPECT_FALSE(has(2, 0, 200));
  EXPECT_EQ(copies_of(0, 200), 2);
}

TEST_F(Scrubbing, ADrainDeletesItsCopyOnlyOnceTheOtherTwoHaveBeenReadAndMended) {
  spoil(1, 100);
  pool.drain(0);
  pool.world.run_for(10s);
  ASSERT_EQ(pool.status(0).state(), pb::PoolMember::LEFT);
  EXPECT_EQ(copies_of(0, 200), 2);
}

// The draining node finds two holders at once, so it has no copy to make.
TEST_F(Scrubbing, ADrainOfAThirdCopyLeavesTwoGoodOnes) {
  pool.kill(1);
  pool.world.run_for(15s);
  ASSERT_EQ(copies_of(0, 200), 2);
  spoil(1, 100);
  pool.drain(2);
  pool.world.run_for(2s);
  pool.start(1);
  pool.world.run_for(10s);
  ASSERT_EQ(pool.status(2).state(), pb::PoolMember::LEFT);
  EXPECT_EQ(pool.single_copy_bytes(), 0);
  EXPECT_EQ(copies_of(0, 200), 2);
}

TEST_F(Scrubbing, ARepairCopiesABadBlockAsItReadsAndItCanStillBeMended) {
  spoil(0, 100);
  pool.kill(1);
  pool.world.run_for(20s);
  pool.start(2);
  pool.world.run_for(3s);
  EXPECT_TRUE(has(2, 0, 100));
  EXPECT_TRUE(has(2, 101, 64 * kKiB));
  EXPECT_EQ(pool.total(&pb::PoolNodeStatus::damaged_segments), 2);
  EXPECT_EQ(pool.single_copy_bytes(), 0);
  pool.start(1);
  pool.world.run_for(70s);
  EXPECT_THAT(owner.holders(1), ElementsAre(0, 1));
  EXPECT_EQ(pool.status(2).used_bytes(), 0);
}

TEST_F(Scrubbing, ARepairCopiesTheSectorsBesideAnUnreadableOne) {
  pool.nodes[0].computer.disk.make_unreadable(find(0, kSectorSize));
  pool.replace_disk(1);
  pool.start(1);
  pool.world.run_for(10s);
  EXPECT_EQ(copies_of(0, kSectorSize), 2);
  EXPECT_EQ(copies_of(2 * kSectorSize, 64 * kKiB), 2);
  EXPECT_EQ(pool.single_copy_bytes(), 0);
}

TEST_F(Scrubbing, TwoCopiesThatAreBadInDifferentBytesOfABlockMendEachOther) {
  for (const uint32_t offset : {100, 900, 2500}) spoil(0, offset);
  for (const uint32_t offset : {200, 1500, 3000}) spoil(1, offset);
  pool.kill(2);
  pool.world.run_for(70s);
  EXPECT_THAT(owner.holders(1), ElementsAre(0, 1));
  EXPECT_EQ(pool.single_copy_bytes(), 0);
}

TEST(ScrubbingAPoolOfTwo, CopiesThatCannotBeReadInNeighbouringPartsOfAnExtentMendEachOther) {
  TestPool pool(2, 32 * kMiB);
  TestOwner owner(pool);
  ASSERT_TRUE(owner.put(0, 1, 1));
  for (const uint32_t n : {0, 1}) {
    sim::Disk& disk = pool.nodes[n].computer.disk;
    const Bytes part = TestOwner::contents(1).substr((1 + n) * kBlockSize, 64);
    disk.spoil(disk.durable().read(0, disk.size()).find(part), kBlockSize, sim::Damage::unreadable);
  }
  pool.world.run_for(70s);
  EXPECT_THAT(owner.holders(1), ElementsAre(0, 1));
}

// The summary spans four blocks, so no single one of them makes it the one that the host signed.
TEST(ScrubbingAPoolOfTwo, ACopyWhoseDiskDroppedARefillsWritesIsMended) {
  constexpr uint32_t kSlots = 350;
  const auto segment_of = [](uint64_t series) {
    std::vector<Bytes> records;
    while (records.size() < kSlots)
      records.push_back(TestOwner::contents(series * kSlots + records.size(), 128));
    return encode_segment({}, TestOwner::name(1), {records.begin(), records.end()});
  };
  const Bytes former = segment_of(1);
  const Bytes refilled = segment_of(2);
  TestPool pool(2, 4 * kMiB);
  TestOwner owner(pool);
  pb::Request request;
  pb::PutSegment& put = *request.mutable_put_segment();
  *put.mutable_name() = encode(TestOwner::name(1));
  put.set_data(former);
  put.set_checksum(checksum(former));
  put.set_slots(kSlots);
  put.set_partner(1);
  ASSERT_TRUE(outcome(owner.call(0, request)));
  pb::RefillSegment& refill = *request.mutable_refill_segment();
  *refill.mutable_name() = encode(TestOwner::name(1));
  *refill.mutable_generation() = encode(TestOwner::name(3));
  refill.add_offsets(0);
  refill.add_lengths(refilled.size());
  refill.set_data(refilled);
  refill.set_checksum(checksum(refilled));
  refill.set_partner(1);
  owner.summaries.refilled = SegmentView(TestOwner::name(1), refilled, kSlots).summary_digest();
  ASSERT_TRUE(outcome(owner.call(0, request)));
  pool.world.run_for(1s);

  const sim::Disk& disk = pool.nodes[0].computer.disk;
  sim::Image image = disk.durable();
  const Bytes bytes = image.read(0, disk.size());
  for (size_t at = 0; at < former.size(); at += kBlockSize)
    image.write(bytes.find(refilled.substr(at, kBlockSize)), former.substr(at, kBlockSize));
  pool.replace_disk(0, std::move(image));
  pool.start(0);
  pool.world.run_for(70s);
  EXPECT_EQ(pool.status(0).corrupt_segments(), 1);
  EXPECT_EQ(pool.status(0).damaged_segments(), 0);
  pool.kill(1);
  EXPECT_TRUE(owner.read(0, 1, 0, refilled.size()) == refilled);
}

// Both copies have a wrong byte in common, so they cannot make up the block, and others besides.
struct Variants : Scrubbing {
  Variants() { pool.kill(2); }

  void damage_both() {
    spoil(0, 100);
    spoil(1, 3000);
    for (const uint32_t n : {0, 1}) spoil(n, 4020);
    pool.world.run_for(70s);
  }

  bool serves(uint32_t n, uint32_t from, uint32_t to) {
    pb::Request request;
    pb::ReadSegment& read = *request.mutable_read_segment();
    *read.mutable_name() = encode(TestOwner::name(1));
    read.set_offset(from);
    read.set_length(to - from);
    for (;; read.set_variant(read.variant() + 1)) {
      const pb::Reply reply = owner.call(n, request);
      if (reply.data() == TestOwner::contents(1).substr(from, to - from)) return true;
      if (!reply.has_more_variants()) return false;
    }
  }
  void expect_both_to_serve_all_good_bytes() {
    EXPECT_EQ(pool.single_copy_bytes(), 0);
    for (const uint32_t n : {0, 1}) EXPECT_TRUE(serves(n, 0, 2000) && serves(n, 2000, 4000)) << n;
    EXPECT_EQ(pool.used_bytes(), 2 * (64 * kKiB + kBlockSize));
  }

  const uint64_t common = find(0, 4020);
};

TEST_F(Variants, EachOfTwoNodesKeepsBothThroughRestartsAndLostDisks) {
  damage_both();
  expect_both_to_serve_all_good_bytes();
  for (const uint32_t n : {0, 1}) {
    pool.kill(n);
    pool.start(n);
    pool.world.run_for(15s);
    expect_both_to_serve_all_good_bytes();
  }
  for (const uint32_t n : {0, 1}) {
    pool.replace_disk(n);
    pool.start(n);
    pool.world.run_for(20s);
    expect_both_to_serve_all_good_bytes();
  }
}

TEST_F(Variants, WithoutRoomForThemEachCopyCountsAsSingle) {
  uint64_t last = 1;
  for (const uint64_t bytes : {64 * kKiB, kBlockSize}) {
    while (owner.put(0, 1, ++last, bytes, true)) continue;
  }
  damage_both();
  EXPECT_EQ(pool.single_copy_bytes(), 2 * 64 * kKiB);
  for (; last > 1; --last) {
    for (const uint32_t n : {0, 1}) owner.drop(n, last);
  }
  pool.world.run_for(10s);
  expect_both_to_serve_all_good_bytes();
}

TEST_F(Variants, TheirRoomComesBackOnceTheBlockIsMended) {
  damage_both();
  sim::Image image = pool.nodes[0].computer.disk.durable();
  image.write(common, TestOwner::contents(1).substr(4020, 1));
  pool.replace_disk(0, std::move(image));
  pool.start(0);
  pool.world.run_for(10s);
  EXPECT_THAT(owner.holders(1), ElementsAre(0, 1));
  EXPECT_EQ(pool.used_bytes(), 2 * 64 * kKiB);
}

TEST_F(Variants, OrTheSegmentIsDropped) {
  damage_both();
  for (const uint32_t n : {0, 1}) owner.drop(n, 1);
  EXPECT_EQ(pool.used_bytes(), 0);
}

TEST_F(Scrubbing, TwoCopiesWithTheSameDamageNeedNoThird) {
  for (const uint32_t n : {0, 1}) pool.nodes[n].computer.disk.make_unreadable(find(n, 100));
  pool.world.run_for(70s);
  EXPECT_EQ(pool.total(&pb::PoolNodeStatus::damaged_segments), 2);
  EXPECT_EQ(pool.status(2).used_bytes(), 0);
  EXPECT_EQ(pool.single_copy_bytes(), 0);
}

TEST_F(Scrubbing, AThirdCopyThatIsKeptForItsDamageDoesNotCountAsALastOne) {
  spoil(0, 100);
  pool.kill(1);
  pool.world.run_for(20s);
  pool.start(2);
  pool.world.run_for(3s);
  pool.add_node();
  pool.world.run_for(3s);
  pool.kill(0);
  pool.world.run_for(20s);
  pool.start(0);
  pool.world.run_for(70s);
  pool.kill(3);
  pool.start(3);
  pool.world.run_for(70s);
  EXPECT_EQ(pool.total(&pb::PoolNodeStatus::damaged_segments), 3);
  EXPECT_EQ(pool.single_copy_bytes(), 0);
}

TEST_F(Scrubbing, ADrainKeepsALastCopyThatCannotBeReadForAsLongAsItTakes) {
  pool.add_node();
  const uint64_t sector = find(0, 100);
  pool.nodes[0].computer.disk.misread(sector, sim::Disk::Misread::fails);
  pool.replace_disk(1);
  pool.start(1);
  pool.drain(0);
  pool.world.run_for(600s);
  EXPECT_EQ(pool.status(0).state(), pb::PoolMember::DRAINING);
  EXPECT_THAT(pool.status(0).waiting_for(), testing::HasSubstr("pool rm 0 --force"));

  pool.nodes[0].computer.disk.read_right_again(sector);
  pool.world.run_for(30s);
  EXPECT_EQ(pool.status(0).state(), pb::PoolMember::LEFT);
  EXPECT_EQ(owner.holders(1).size(), 2);
}

// The block is the last, so each node has ended its check before the other asks it for that block.
TEST_F(Scrubbing, TwoNodesThatCannotReadABlockDoNotKeepEachOtherChecking) {
  pool.kill(2);
  for (const uint32_t n : {0, 1}) pool.nodes[n].computer.disk.make_unreadable(find(n, 65'000));
  pool.world.run_for(70s);
  const uint64_t before = pool.nodes[0].computer.disk.reading.passed_bytes;
  pool.world.run_for(10s);
  EXPECT_LT(pool.nodes[0].computer.disk.reading.passed_bytes - before, 4 * kMiB);
  EXPECT_EQ(pool.total(&pb::PoolNodeStatus::damaged_segments), 2);
}

// A thief needs 2^32 tries to match the checksum of a given block. This chooses both, in 2^16.
// The first block has two records, and the summary too if they are short.
void expect_forged_block_to_be_refused(uint32_t record_bytes) {
  const auto segment_of = [&](uint64_t count) {
    Bytes record = TestOwner::contents(count, 64);
    record.resize(record_bytes, 'x');
    return encode_segment({}, TestOwner::name(1), {record, record});
  };
  const auto block_of = [&](uint64_t count) { return segment_of(count).substr(0, kBlockSize); };
  std::map<uint32_t, uint64_t> seen;
  uint64_t forged = 0;
  while (seen.emplace(block_checksum(block_of(forged)), forged).second) ++forged;
  const uint64_t count = seen.at(block_checksum(block_of(forged)));
  const Bytes right = block_of(count);

  TestPool pool(2, 4 * kMiB);
  TestOwner owner(pool);
  pb::Request request;
  pb::PutSegment& put = *request.mutable_put_segment();
  *put.mutable_name() = encode(TestOwner::name(1));
  put.set_data(segment_of(count));
  put.set_checksum(checksum(put.data()));
  put.set_slots(2);
  put.set_partner(1);
  ASSERT_TRUE(outcome(owner.call(0, request)));
  pool.nodes[1].computer.port.tamper = [&](bool is_reply, Bytes& message) {
    if (const size_t at = message.find(right); is_reply && at != Bytes::npos)
      message.replace(at, right.size(), block_of(forged));
  };
  sim::Disk& disk = pool.nodes[0].computer.disk;
  disk.flip_bit(disk.durable().read(0, disk.size()).find(right));
  pool.world.run_for(70s);
  EXPECT_TRUE(owner.read(0, 1, 1, right.size() - 1) == right.substr(1)) << "took the forged block";
  EXPECT_EQ(pool.status(0).damaged_segments(), 1);

  pool.nodes[1].computer.port.tamper = nullptr;
  pool.world.run_for(5s);
  EXPECT_TRUE(owner.read(0, 1, 0, right.size()) == right);
}

TEST(ScrubbingBesideAHostileNode, OneBadByteDoesNotCostItsWholeBlock) {
  expect_forged_block_to_be_refused(kBlockSize / 2);
}

TEST(ScrubbingBesideAHostileNode, NorIfTheForgeryHasASummaryToMatch) {
  expect_forged_block_to_be_refused(128);
}

}  // namespace
}  // namespace tierswap
