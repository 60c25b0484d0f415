#include "host/shard/shard.h"

#include <gtest/gtest.h>

#include "io/gather.h"
#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

constexpr uint32_t kPages = 2048;  // Twice what local NVM holds.

// One shard with one VM, on a simulated pool.
class ShardTest : public testing::Test {
 protected:
  ShardTest() {
    start();
    pb::VmSpec spec;
    spec.set_name("vm");
    spec.set_size_bytes(2 * kPages * kPageSize);
    spec.set_quota_bytes(kPages * kPageSize);
    EXPECT_TRUE(world.run(shard->add_vm(spec)));
  }
  ~ShardTest() override { computer.kill(); }

  void start() {
    computer.kill();
    shard.reset();
    computer.boot();
    const ShardOptions options{.cluster = "test", .secret = "secret", .dram_bytes = 256 * kKiB};
    shard.emplace(computer.machine(), options,
                  Shard::Callbacks{[this](const VmBackends& opened) {
                                     vm = &opened.space();
                                     backpressure = &opened.memory.backpressure;
                                   },
                                   [](SwapSpace&) {}});
    EXPECT_TRUE(world.run(shard->start()));
  }

  static Bytes contents(PageNo page, uint64_t round) {
    return TestOwner::contents(round * kPages + page, kPageSize);
  }
  Task<Result<>> write(PageNo page, uint64_t round) {
    return vm->swap_out(page, PackedPage{contents(page, round)}, world.now() + 10s);
  }
  void fill(uint64_t round) {
    std::vector<Task<Result<>>> writes;
    for (PageNo page = 0; page < kPages; ++page) writes.push_back(write(page, round));
    for (const Result<>& written : world.run(gather(std::move(writes)))) ASSERT_TRUE(written);
    world.run_for(2s);
  }
  Result<Bytes> read(PageNo page) {
    const auto in = world.run(vm->swap_in(page, Need::write));
    if (!in) return fail(in);
    return unpacked(in->contents);
  }
  uint32_t pages_that_read_as(uint64_t round) {
    uint32_t right = 0;
    for (PageNo page = 0; page < kPages; ++page) {
      const Result<Bytes> got = read(page);
      EXPECT_TRUE(got ? *got == contents(page, round) : failed_with(got, Code::lost)) << page;
      right += got.has_value();
    }
    return right;
  }
  pb::VmStatus status() const { return shard->status().vms(0); }

  TestPool pool{3, 32 * kMiB};
  sim::World& world = pool.world;
  sim::Computer computer{world, "host/0", 4 * kMiB};
  std::optional<Shard> shard;
  SwapSpace* vm = nullptr;
  Backpressure* backpressure = nullptr;
};

TEST_F(ShardTest, KeepsPagesOfAllTiersThroughAPowerLoss) {
  fill(0);
  fill(1);
  EXPECT_TRUE(status().dram_pages() > 0 && status().local_pages() > 0 && status().pool_pages() > 0);
  computer.lose_power();
  start();
  EXPECT_EQ(pages_that_read_as(1), kPages);
}

TEST_F(ShardTest, WritesThatRaceALowerQuotaNeverPassIt) {
  constexpr uint32_t kQuota = 8;
  const auto write_after = [](auto* test, Duration delay, PageNo page) -> Task<> {
    co_await test->computer.process.sleep(delay);
    std::ignore = co_await test->write(page, 0);
  };
  uint32_t lowered = 0;
  constexpr uint32_t kTries = 200;
  for (uint32_t tries = 0; tries < kTries; ++tries) {
    Scope writes;
    for (PageNo page = 0; page < 2 * kQuota; ++page) {
      writes.spawn(write_after(this, tries * 100us, page));
    }
    lowered += world.run(shard->set_quota("vm", kQuota * kPageSize)).has_value();
    world.run_for(100ms);
    ASSERT_LE(vm->used_pages() * kPageSize, vm->spec().quota_bytes());
    ASSERT_TRUE(world.run(vm->free({0, kPages}, kNever)));
    ASSERT_TRUE(world.run(shard->set_quota("vm", kPages * kPageSize)));
  }
  EXPECT_TRUE(lowered > 0 && lowered < kTries) << "the writes must come both before and after";
}

TEST_F(ShardTest, AtItsQuotaAVmMayOverwriteButNotGrow) {
  fill(0);
  EXPECT_TRUE(failed_with(world.run(write(kPages, 0)), Code::over_quota));
  EXPECT_TRUE(world.run(write(0, 1)));
  EXPECT_TRUE(world.run(vm->free({1, 1}, kNever)));
  EXPECT_TRUE(world.run(write(kPages, 0)));
}

TEST_F(ShardTest, AnOldDiskYieldsPoolPagesAndErrorsButNothingOld) {
  fill(0);
  const sim::Image old = computer.disk.durable();
  fill(1);
  const uint64_t in_pool = status().pool_pages();
  for (const sim::Image& image : {old, sim::Image()}) {
    computer.lose_power();
    computer.disk.restore(image);
    start();
    EXPECT_EQ(pages_that_read_as(1), in_pool);
    EXPECT_TRUE(failed_with(read(kPages), Code::lost));
  }
}

TEST_F(ShardTest, ARefusedOverwriteLeavesAPoolPageAsItWas) {
  fill(0);
  pool.kill(0);
  pool.kill(1);
  world.run_for(2s);
  PageNo page = 0;  // Which pages are in the pool is the mover's choice.
  while (page < kPages && !backpressure->is_unreachable(page)) ++page;
  ASSERT_LT(page, kPages);
  EXPECT_TRUE(failed_with(world.run(write(page, 1)), Code::no_space));
  pool.start(0);
  pool.start(1);
  world.run_for(5s);
  computer.kill();
  computer.disk.restore({});
  start();
  EXPECT_EQ(read(page), contents(page, 0));
}

TEST_F(ShardTest, SlowMovesDelayWritesButRefuseNone) {
  computer.disk.read_latency = 2s;
  const Time start = world.now();
  fill(0);
  EXPECT_GT(world.now() - start, 30s);
  computer.disk.read_latency = 10us;
  EXPECT_EQ(pages_that_read_as(0), kPages);
}

TEST_F(ShardTest, APauseLongerThanTheWriteTimeoutRefusesNoWrite) {
  for (uint64_t round = 0; round < 2; ++round) {  // They wait for room, then for the catalog.
    world.loop.at(world.now() + (round == 0 ? 5ms : 10us), [this] { computer.process.pause(); });
    world.loop.at(world.now() + 15s, [this] { computer.process.resume(); });
    fill(round);
    EXPECT_EQ(pages_that_read_as(round), kPages);
  }
}

TEST_F(ShardTest, APauseJustAfterAFailedUploadRefusesNoWrite) {
  fill(0);
  world.loop.at(world.now() + 10us, [this] {
    for (auto& node : pool.nodes) node.computer.process.pause();
  });
  world.loop.at(world.now() + 2s, [this] {
    computer.process.pause();
    for (auto& node : pool.nodes) node.computer.process.resume();
  });
  world.loop.at(world.now() + 15s, [this] { computer.process.resume(); });
  fill(1);
}

TEST_F(ShardTest, AWriteThatWaitsForAnUnreadableLogIsRefusedOnceThePoolIsGone) {
  computer.disk.reads_fail = true;
  const Time gone = world.now() + 30s;
  world.loop.at(gone, [this] {
    pool.kill(0);
    pool.kill(1);
  });
  Result<> written;
  for (PageNo page = 0; written && page < kPages; ++page) written = world.run(write(page, 0));
  EXPECT_TRUE(failed_with(written, Code::no_space));
  EXPECT_NEAR(seconds(world.now() - gone), 10.5, 1);
}

// The delays between the tries are random, so one read would prove little.
TEST_F(ShardTest, AReadThatFailsIsTriedForTwoSeconds) {
  ASSERT_TRUE(world.run(write(0, 0)));
  world.run_for(2s);
  start();  // Without the copy in DRAM.
  computer.disk.reads_fail = true;
  for (int i = 0; i < 300; ++i) {
    const Time sent = world.now();
    ASSERT_FALSE(read(0));
    const double tried = seconds(world.now() - sent);
    ASSERT_GE(tried, 2) << "an error after only " << tried << " s";
  }
}

TEST_F(ShardTest, APoolReadThatFailsIsTriedForTwoSeconds) {
  fill(0);
  start();  // Without the copies in DRAM.
  world.run_for(2s);
  for (TestPool::Node& node : pool.nodes) node.computer.disk.reads_fail = true;
  uint32_t errors = 0;
  const auto time_read = [](auto* test, PageNo page, uint32_t& errors) -> Task<Done> {
    const Time sent = test->world.now();
    if (co_await test->vm->swap_in(page, Need::write)) co_return Done{};
    ++errors;
    EXPECT_GE(seconds(test->world.now() - sent), 2);
    co_return Done{};
  };
  std::vector<Task<Done>> reads;
  for (PageNo page = 0; page < kPages; page += 2) reads.push_back(time_read(this, page, errors));
  Scope reading;
  reading.spawn([](auto reads) -> Task<> { co_await gather(std::move(reads)); }(std::move(reads)));
  world.run_for(5s);
  EXPECT_GT(errors, 100U);
}

// The disks fail their reads, then return wrong bytes, and are well again before the 2 s are over.
TEST_F(ShardTest, AReadThatHasFailedIsTriedForTwoSecondsThoughWrongBytesFollow) {
  fill(0);
  start();  // Without the copies in DRAM.
  world.run_for(2s);
  std::vector<sim::Disk*> disks{&computer.disk};
  for (TestPool::Node& node : pool.nodes) disks.push_back(&node.computer.disk);
  const auto for_each_sector = [&](const auto& action) {
    for (sim::Disk* disk : disks) {
      for (uint64_t at = 0; at < disk->size(); at += kPageSize) action(*disk, at);
    }
  };
  for (const bool in_pool : {false, true}) {
    PageNo page = 0;
    while (backpressure->is_in_pool(page) != in_pool) ++page;
    for (sim::Disk* disk : disks) disk->reads_fail = true;
    std::optional<Result<SwappedIn>> answer;
    Scope reading;
    reading.spawn([](SwapSpace& space, PageNo wanted, auto& result) -> Task<> {
      result = co_await space.swap_in(wanted, Need::write);
    }(*vm, page, answer));
    world.run_for(1200ms);
    for (sim::Disk* disk : disks) disk->reads_fail = false;
    for_each_sector(
        [](sim::Disk& disk, uint64_t at) { disk.misread(at, sim::Disk::Misread::wrong_bytes); });
    world.run_for(600ms);
    for_each_sector([](sim::Disk& disk, uint64_t at) { disk.read_right_again(at); });
    ASSERT_TRUE(world.run_until([&] { return answer.has_value(); }, 5s));
    EXPECT_TRUE(answer.value_or(fail(Code::cancelled))) << (in_pool ? "in the pool" : "local");
  }
}

TEST_F(ShardTest, WithoutRoomAWriteIsRefusedAtItsTimeout) {
  pool.kill(0);
  pool.kill(1);
  Time sent;
  PageNo page = 0;
  do sent = world.now();
  while (world.run(write(page++, 0)));
  EXPECT_NEAR(seconds(world.now() - sent), 10.1, 0.1);
}

TEST_F(ShardTest, FreedPoolSpaceComesBack) {
  fill(0);
  const uint64_t full = pool.used_bytes();
  for (PageNo page = 0; page < kPages; page += 4)
    ASSERT_TRUE(world.run(vm->free({page, 3}, kNever)));
  world.run_for(10s);
  EXPECT_LT(pool.used_bytes(), full * 2 / 3);
  ASSERT_TRUE(world.run(shard->remove_vm("vm")));
  world.run_for(2s);
  EXPECT_EQ(pool.used_bytes(), 0U);
}

}  // namespace
}  // namespace tierswap
