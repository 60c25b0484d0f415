// A quiet VM's swap-outs beside VMs that flood a small shard, in simulated time. Each callback of
// the shard's loop takes long, as it does on an overloaded machine.
#include <gtest/gtest.h>

#include "host/nbd/swap_disk.h"
#include "host/shard/shard.h"
#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

constexpr uint64_t kDiskBytes = 8 * kMiB;  // Twice what local NVM holds.
constexpr uint64_t kChunkBytes = tuning::kNbdChunkBytes;

enum class Flood : uint8_t { reads, writes };

class SmallShard {
 public:
  explicit SmallShard(uint64_t seed) : pool_(3, 64 * kMiB, seed) {
    computer_.boot();
    const auto open = [this](const VmBackends& vm) {
      sim::Process& thread = threads_.emplace_back(world_.scheduler, vm.space().spec().name());
      disks_.emplace_back(thread, computer_.process, vm.disk, 10s);
    };
    shard_.emplace(computer_.machine(), ShardOptions{.cluster = "test", .secret = "secret"},
                   Shard::Callbacks{open, [](SwapSpace&) {}});
    ensure(world_.run(shard_->start()).has_value(), "the shard starts");
  }
  ~SmallShard() { computer_.kill(); }

  // Adds a VM that from now on always has `depth` chunks in flight.
  void add_flooder(Flood flood, uint64_t depth) {
    nbd::SwapDisk& disk = add_vm();
    for (uint64_t offset = 0; flood == Flood::reads && offset < kDiskBytes; offset += kChunkBytes) {
      EXPECT_TRUE(world_.run(disk.write(offset, chunk_)));
    }
    floods_.push_back([=, this, &disk] {
      for (uint64_t n = 0; n < depth; ++n) {
        clients_.spawn(flood_loop(disk, flood, n * kChunkBytes, depth * kChunkBytes));
      }
    });
  }

  // The median time that a further VM takes to write `bytes`, once the floods are under way.
  Duration median_write(uint64_t bytes) {
    nbd::SwapDisk& disk = add_vm();
    computer_.process.callback_cost = 20us;
    for (sim::Process& thread : threads_) thread.callback_cost = 20us;
    for (const auto& start : floods_) start();
    world_.run_for(1s);
    // The writes must arrive at every stage of the cleaner's work, and several times: the median
    // of one pass varies by a third either way.
    constexpr uint64_t kStages = 21;
    std::vector<Duration> times;
    for (uint64_t n = 0; n < 4 * kStages; ++n) {
      world_.run_for(n % kStages * 1ms);
      const Time sent = world_.now();
      EXPECT_TRUE(world_.run(disk.write(n % kStages * bytes, ByteView(chunk_).substr(0, bytes))));
      times.push_back(world_.now() - sent);
    }
    std::ranges::sort(times);
    return times[times.size() / 2];
  }

 private:
  nbd::SwapDisk& add_vm() {
    pb::VmSpec spec;
    spec.set_name("vm" + std::to_string(disks_.size()));
    spec.set_size_bytes(kDiskBytes);
    spec.set_quota_bytes(kDiskBytes);
    ensure(world_.run(shard_->add_vm(spec)).has_value(), "the VM is admitted");
    return disks_.back();
  }

  Task<> flood_loop(nbd::SwapDisk& disk, Flood flood, uint64_t offset, uint64_t stride) {
    for (Bytes buffer(kChunkBytes, '\0');; offset = (offset + stride) % kDiskBytes) {
      Task<Result<>> request =
          flood == Flood::reads ? disk.read(offset, buffer) : disk.write(offset, chunk_);
      EXPECT_TRUE(co_await request);
      co_await computer_.process.yield();
    }
  }

  static Bytes incompressible_chunk() {
    sim::Random random(1);
    Bytes chunk(kChunkBytes, '\0');
    for (char& byte : chunk) byte = static_cast<char>(random.next());
    return chunk;
  }

  const Bytes chunk_ = incompressible_chunk();
  TestPool pool_;
  sim::World& world_ = pool_.world;
  sim::Computer computer_{world_, "host/0", 4 * kMiB};
  std::optional<Shard> shard_;
  std::list<sim::Process> threads_;
  std::list<nbd::SwapDisk> disks_;
  std::vector<std::function<void()>> floods_;
  Scope clients_;
};

Duration median_write_beside(uint64_t depth, uint64_t bytes, uint64_t seed) {
  SmallShard shard(seed);
  for (const Flood flood : {Flood::reads, Flood::reads, Flood::writes, Flood::writes}) {
    shard.add_flooder(flood, depth);
  }
  return shard.median_write(bytes);
}

// Each suite is a job of its own, and a seed is slow.
class Fairness : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(FirstSeeds, Fairness, testing::Values(1, 2, 3));
INSTANTIATE_TEST_SUITE_P(NextSeeds, Fairness, testing::Values(4, 5, 6));
INSTANTIATE_TEST_SUITE_P(LastSeeds, Fairness, testing::Values(7, 8));

// Four chunks in flight are enough for a flooder to use its whole share of the loop.
TEST_P(Fairness, ASwapOutDoesNotSlowDownWithWhatNeighboursHaveInFlight) {
  for (const uint64_t bytes : {uint64_t{kPageSize}, kChunkBytes}) {
    EXPECT_LT(seconds(median_write_beside(64, bytes, GetParam())),
              2 * seconds(median_write_beside(4, bytes, GetParam())))
        << bytes;
  }
}

}  // namespace
}  // namespace tierswap
