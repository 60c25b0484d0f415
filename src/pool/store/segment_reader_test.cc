#include <gtest/gtest.h>

#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

// Holds back the reads of the connections' threads, and only those.
class SlowToOtherThreads final : public Nvm {
 public:
  explicit SlowToOtherThreads(sim::Disk& disk) : disk_(disk) {}

  uint64_t size() const override { return disk_.size(); }
  bool is_new() const override { return disk_.is_new(); }
  Future<Result<Bytes>> read(uint64_t offset, uint64_t length) override {
    return disk_.read(offset, length);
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
  Reader reader_for(Loop& /*loop*/) override {
    return [this](ByteRange range, Cache /*cache*/) {
      return held.emplace_back(range, Promise<Result<Bytes>>()).second.future();
    };
  }

  Bytes now_at(ByteRange range) const {
    return disk_.as_it_reads().read(range.offset, range.length);
  }
  void finish() {
    for (const auto& [range, promise] : std::exchange(held, {})) promise.set(now_at(range));
  }

  std::vector<std::pair<ByteRange, Promise<Result<Bytes>>>> held;

 private:
  sim::Disk& disk_;
};

struct ReadingOffTheLoop : testing::Test {
  ReadingOffTheLoop() {
    EXPECT_TRUE(owner.put(0, 1, 1));
    TestPool::Node& node = pool.nodes[0];
    pool.kill(0);
    node.computer.boot();
    const Machine usual = node.computer.machine();
    node.running = std::make_unique<PoolNode>(
        Machine{usual.loop, disk, usual.rollback_marker, usual.network, usual.etcd, usual.signer},
        PoolNodeOptions{"test", node.id, "pool/0", "pool/0"});
    EXPECT_TRUE(pool.world.run(node.running->start()));
    pool.world.run_for(2s);
  }
  ~ReadingOffTheLoop() override { pool.kill(0); }

  // As a host sends it, without a signature.
  Future<pb::Reply> begin_read(Peer& through) {
    pb::Request request;
    request.set_epoch(std::to_underlying(kFirstEpoch));
    *request.mutable_read_segment()->mutable_name() = encode(TestOwner::name(1));
    request.mutable_read_segment()->set_offset(100);
    request.mutable_read_segment()->set_length(wanted.size());
    Future<pb::Reply> reply = through.call(request, 60s);
    pool.world.run_for(1s);
    return reply;
  }
  pb::Reply finish(Future<pb::Reply> reply) {
    disk.finish();
    return pool.world.run(std::move(reply));
  }

  const Bytes wanted = TestOwner::contents(1).substr(100, 2000);
  TestPool pool{2, 4 * kMiB};
  SlowToOtherThreads disk{pool.nodes[0].computer.disk};
  TestOwner owner{pool};
  Peer peer{owner.computer.process, owner.computer.port, "pool/0", "pool/0"};
};

TEST_F(ReadingOffTheLoop, AnswersAShortRead) {
  Future<pb::Reply> reply = begin_read(peer);
  EXPECT_EQ(disk.held.size(), 1);
  EXPECT_EQ(finish(std::move(reply)).data(), wanted);
}

TEST_F(ReadingOffTheLoop, NeverGivesTheBytesThatTookADroppedSegmentsPlace) {
  Future<pb::Reply> reply = begin_read(peer);
  ASSERT_EQ(disk.held.size(), 1);
  for (uint64_t count = 2; disk.now_at(disk.held[0].first) == wanted; ++count) {
    for (const uint32_t node : {0, 1}) owner.drop(node, count - 1);
    ASSERT_TRUE(owner.put(0, 1, count));
  }
  EXPECT_TRUE(failed_with(outcome(finish(std::move(reply))), Code::not_found))
      << "it has given another segment's bytes";
}

TEST_F(ReadingOffTheLoop, LeavesAReadThatHangsToTheLoop) {
  EXPECT_EQ(pool.world.run(begin_read(peer)).data(), wanted);
  EXPECT_EQ(disk.held.size(), 1);
}

TEST_F(ReadingOffTheLoop, RefusesAFencedEpoch) {
  owner.epoch = make_epoch(2, 0);
  owner.fence(0);
  EXPECT_TRUE(failed_with(outcome(finish(begin_read(peer))), Code::fenced));
}

TEST_F(ReadingOffTheLoop, RefusesAnotherHost) {
  TestOwner stranger(pool, 1);
  Peer other(stranger.computer.process, stranger.computer.port, "pool/0", "pool/0");
  EXPECT_TRUE(failed_with(outcome(finish(begin_read(other))), Code::invalid));
}

}  // namespace
}  // namespace tierswap
