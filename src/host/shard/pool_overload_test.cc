// Many hosts overflow at once into a pool that cannot take what they offer.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "host/pool_client/tuning.h"
#include "host/shard/shard.h"
#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

constexpr uint32_t kHosts = 32;
constexpr uint32_t kPoolNodes = 4;
constexpr uint64_t kHostNvmBytes = 16 * kMiB;
constexpr uint64_t kNodeBytesPerSecond = 16 * kMiB;
// Every page goes to two nodes.
constexpr double kPoolPagesPerSecond = kPoolNodes * kNodeBytesPerSecond / 2.0 / kMaxRecordBytes;

// One guest, which writes new pages.
struct FloodedHost {
  static constexpr uint32_t kBatchPages = 16;

  FloodedHost(sim::World& world, uint32_t number,
              uint64_t promotion_rate = ShardOptions().promotion_bytes_per_second)
      : world(world),
        computer(world, host_name(number), kHostNvmBytes),
        shard(
            computer.machine(),
            {.cluster = "test",
             .owner = OwnerId{number},
             .secret = "secret",
             .overbook = 4,
             .promotion_bytes_per_second = promotion_rate},
            {[this](const VmBackends& opened) { vm.emplace(opened.memory); }, [](SwapSpace&) {}}) {
    EXPECT_TRUE(world.run(shard.start()));
    pb::VmSpec spec;
    spec.set_name(fmt::format("vm{}", number));
    spec.set_size_bytes(48 * kMiB);
    spec.set_quota_bytes(48 * kMiB);
    spec.set_is_memory(true);
    EXPECT_TRUE(world.run(shard.add_vm(spec)));
  }
  ~FloodedHost() { computer.kill(); }

  Task<> write_batch() {
    BatchWriter& writer = vm->batches;  // NOLINT(*-optional-access)
    std::vector<SealedPage> pages;
    while (pages.size() < kBatchPages) pages.push_back(writer.seal(next_page++, dense, 0));
    const Time began = world.now();
    for (std::span<const SealedPage> rest = pages; !rest.empty();) {
      const Result<size_t> stored = co_await writer.swap_out(rest, began + 10s);
      refused += stored ? 0 : 1;
      done += stored.value_or(0);
      rest = rest.subspan(stored.value_or(rest.size()));
    }
  }

  Task<> flood(double pages_per_second) {
    for (;;) {
      waiting_since = world.now();
      co_await write_batch();
      longest_wait = std::max(longest_wait, world.now() - waiting_since);
      co_await world.loop.sleep(std::chrono::round<Duration>(kBatchPages * 1s / pages_per_second));
    }
  }

  sim::World& world;
  sim::Computer computer;
  std::optional<MemoryBackend> vm;
  Shard shard;
  const PackedPage dense{TestOwner::contents(1, kPageSize)};
  PageNo next_page = 0;
  uint64_t done = 0;
  uint64_t refused = 0;
  Time waiting_since;
  Duration longest_wait{};
  Scope guest;
};

class OverloadedPool : public testing::Test {
 protected:
  // Every host starts with local NVM nearly full.
  OverloadedPool() {
    while (hosts.size() < kHosts) {
      FloodedHost& host = hosts.emplace_back(world, hosts.size());
      while (host.done * kPageSize < kHostNvmBytes * 7 / 10) world.run(host.write_batch());
    }
  }

  sim::Computer& node(uint32_t number) { return pool.nodes[number].computer; }
  // A node takes in its messages one after another, as when its cores are the limit.
  void limit_intake() {
    for (auto& it : pool.nodes) it.computer.port.receiving.bytes_per_second = kNodeBytesPerSecond;
  }

  // Returns once the hosts' spare room has been used up.
  void flood(double times_what_the_pool_takes) {
    for (FloodedHost& host : hosts)
      host.guest.spawn(host.flood(times_what_the_pool_takes * kPoolPagesPerSecond / kHosts));
    world.run_for(2s);
    for (FloodedHost& host : hosts) host.done = 0;
    began_ = world.now();
  }

  void expect_fair_service(double min_share_of_best) {
    uint64_t done = 0;
    uint64_t refused = 0;
    Duration longest_wait{};
    for (const FloodedHost& host : hosts) {
      done += host.done;
      refused += host.refused;
      longest_wait = std::max({longest_wait, host.longest_wait, world.now() - host.waiting_since});
    }
    const auto [least, most] = std::ranges::minmax_element(hosts, {}, &FloodedHost::done);
    const double share =
        static_cast<double>(done) / seconds(world.now() - began_) / kPoolPagesPerSecond;
    RecordProperty("figures", fmt::format("{:.2f} of the best, {} to {} pages a host, {:.2f} s",
                                          share, least->done, most->done, seconds(longest_wait)));
    EXPECT_GE(share, min_share_of_best);
    EXPECT_GE(least->done, most->done * 3 / 4);
    EXPECT_EQ(refused, 0);
    EXPECT_LT(seconds(longest_wait), 1);
  }

  TestPool pool{kPoolNodes, 1 * kGiB};
  sim::World& world = pool.world;
  std::deque<FloodedHost> hosts;

 private:
  Time began_;
};

TEST_F(OverloadedPool, KeepsNineTenthsOfItsBestAtTenTimesWhatItsNodesTakeIn) {
  limit_intake();
  flood(10);
  world.run_for(6s);
  expect_fair_service(0.9);
}

TEST_F(OverloadedPool, KeepsNineTenthsOfItsBestAtTenTimesWhatItsDisksTake) {
  for (auto& it : pool.nodes) it.computer.disk.writing.bytes_per_second = kNodeBytesPerSecond;
  flood(10);
  world.run_for(6s);
  expect_fair_service(0.9);
}

// The nodes could take as much as ever, but an upload takes three times a usual window's time.
TEST_F(OverloadedPool, KeepsNineTenthsOfItsBestWhenASyncTakes40Ms) {
  limit_intake();
  for (auto& it : pool.nodes) it.computer.disk.write_latency = 40ms;
  flood(10);
  world.run_for(10s);
  expect_fair_service(0.9);
}

// In these, the three other nodes could do three quarters of the best.
TEST_F(OverloadedPool, CarriesOnWhenANodeLosesPower) {
  limit_intake();
  flood(10);
  node(1).lose_power();
  world.run_for(6s);
  expect_fair_service(0.6);
}

TEST_F(OverloadedPool, CarriesOnWhenANodeIsPaused) {
  limit_intake();
  flood(10);
  node(1).process.pause();
  world.run_for(3s);
  node(1).process.resume();
  world.run_for(3s);
  expect_fair_service(0.6);
}

TEST_F(OverloadedPool, CarriesOnWhenANodesDiskTurnsSlow) {
  limit_intake();
  flood(10);
  node(1).disk.writing.bytes_per_second = kNodeBytesPerSecond / 10;
  world.run_for(6s);
  expect_fair_service(0.6);
}

TEST_F(OverloadedPool, DoesNotStopAHostThatHadThePoolToItself) {
  limit_intake();
  {
    Scope alone;
    alone.spawn(hosts[0].flood(kPoolPagesPerSecond));
    world.run_for(800ms);
  }
  flood(10);
  world.run_for(2s);
  const double others_share =
      static_cast<double>(hosts[0].done) / static_cast<double>(hosts[1].done);
  RecordProperty("figures", fmt::format("{:.2f}", others_share));
  EXPECT_GT(others_share, 0.75);
}

// A request for a permit may take 0.7 s, and all of a host's uploads wait for it.
TEST_F(OverloadedPool, AsksAnotherNodeOnceOneIsSilent) {
  limit_intake();
  flood(10);
  std::vector<Time> last_asked(kHosts, world.now());
  Duration longest_pause{};
  for (uint32_t number = 0; number < kHosts; ++number) {
    hosts[number].computer.port.tamper = [&, number](bool is_reply, const Bytes& message) {
      pb::Request request;
      if (is_reply || !request.ParseFromString(message) || !request.has_upload_permit()) return;
      longest_pause =
          std::max(longest_pause, world.now() - std::exchange(last_asked[number], world.now()));
    };
  }
  node(1).lose_power();
  world.run_for(2s);
  for (FloodedHost& host : hosts) host.computer.port.tamper = nullptr;
  RecordProperty("figures", fmt::format("{:.2f} s", seconds(longest_pause)));
  EXPECT_GT(longest_pause, 0s);
  EXPECT_LT(longest_pause, tuning::kMinPermitTimeout);
}

// A host gets to upload a segment every 0.6 s.
TEST_F(OverloadedPool, KeepsGuestsGoingBetweenTwoSegments) {
  limit_intake();
  flood(10);
  world.run_for(2s);
  for (const FloodedHost& host : hosts) EXPECT_LT(seconds(host.longest_wait), 0.3);
}

// One host reads its pool pages at a fixed rate, whether or not earlier reads have ended.
class OverloadedReads : public testing::Test {
 protected:
  static constexpr uint32_t kNodes = 8;
  static constexpr uint32_t kNodeReadsPerSecond = 100;
  static constexpr uint32_t kPoolReadsPerSecond = kNodes * kNodeReadsPerSecond;

  OverloadedReads() {
    while (host.done * kPageSize < 40 * kMiB) world.run(host.write_batch());
    world.run_for(15s);
    for (PageNo page = 0; page < host.next_page; ++page) {
      if (vm.backpressure.is_in_pool(page)) pages_.push_back(page);
    }
    for (uint32_t node = 0; node < kNodes; ++node) limit_reads(node, kNodeReadsPerSecond);
    for (auto& it : pool.nodes) {
      it.computer.port.tamper = [this](bool is_reply, const Bytes& message) {
        if (pb::Reply reply; is_reply && reply.ParseFromString(message))
          denials += failed_with(outcome(reply), Code::not_found);
      };
    }
  }

  void limit_reads(uint32_t node, uint64_t per_second) {
    pool.nodes[node].computer.port.sending.bytes_per_second = per_second * kMaxRecordBytes;
  }

  void offer(uint32_t reads_per_second, Duration length) {
    done = 0;
    waited = longest_wait = {};
    for (const Time end = world.now() + length; world.now() < end;) {
      reads_.spawn(read(pages_[world.loop.random() % pages_.size()]));
      world.run_for(Duration(1s) / reads_per_second);
    }
    RecordProperty("figures", fmt::format("{} done, mean {:.3f} s, longest {:.3f} s", done,
                                          seconds(waited) / done, seconds(longest_wait)));
  }

  TestPool pool{kNodes, 64 * kMiB};
  sim::World& world = pool.world;
  // A promotion would lead to an upload, whose relay takes such a slow link 0.6 s.
  FloodedHost host{world, 0, /*promotion_rate=*/0};
  MemoryBackend& vm = *host.vm;  // NOLINT(*-optional-access)
  uint32_t done = 0;
  uint32_t denials = 0;
  Duration waited{};
  Duration longest_wait{};

 private:
  Task<> read(PageNo page) {
    const Time began = world.now();
    const Result<SwappedIn> read = co_await vm.space.swap_in(page, Need::read);
    EXPECT_TRUE(read);
    ++done;
    waited += world.now() - began;
    longest_wait = std::max(longest_wait, world.now() - began);
  }

  std::vector<PageNo> pages_;
  Scope reads_;
};

TEST_F(OverloadedReads, GetNineTenthsOfWhatTheNodesCanSend) {
  offer(kPoolReadsPerSecond * 5 / 4, 5s);
  offer(kPoolReadsPerSecond * 5 / 4, 5s);
  EXPECT_GE(done, 5 * kPoolReadsPerSecond * 9 / 10);
}

TEST_F(OverloadedReads, AreQuickAgainAfterABurst) {
  offer(kPoolReadsPerSecond * 2, 1s);
  offer(kPoolReadsPerSecond * 2 / 3, 6s);
  offer(kPoolReadsPerSecond * 2 / 3, 2s);
  EXPECT_LT(seconds(longest_wait), 0.3);
}

TEST_F(OverloadedReads, AvoidASlowNode) {
  limit_reads(1, kNodeReadsPerSecond / 10);
  offer(kPoolReadsPerSecond * 2 / 3, 10s);
  EXPECT_LT(seconds(longest_wait), 0.5);
}

// One survivor is slow, so the reads that only it can answer are late. The others must not get
// them.
TEST_F(OverloadedReads, AskOnlyTheHolderThatIsLeftAfterALoss) {
  pool.nodes[0].computer.lose_power();
  offer(kNodeReadsPerSecond, 1s);
  constexpr Duration kLate = tuning::kMaxPoolReadHedgeDelay + tuning::kPoolReadRetry.delay;
  // How slow it must be for that depends on how many segments the two nodes shared.
  for (const uint32_t divisor : {10, 15, 20}) {
    limit_reads(1, kNodeReadsPerSecond / divisor);
    offer(kPoolReadsPerSecond / 2, 5s);
    if (longest_wait > kLate) break;
  }
  EXPECT_GT(longest_wait, kLate);
  EXPECT_EQ(denials, 0);
}

// Each may be asked once, since repair could have given it a copy.
TEST_F(OverloadedReads, AreNotRepeatedToOtherNodesWhileTheirHoldersPause) {
  for (const uint32_t node : {0, 1, 2}) pool.nodes[node].computer.process.pause();
  offer(kPoolReadsPerSecond / 2, 100ms);
  world.run_for(400ms);
  EXPECT_GT(std::exchange(denials, 0), 0);
  world.run_for(400ms);
  EXPECT_LT(done, kPoolReadsPerSecond / 20);
  EXPECT_EQ(denials, 0);
}

// The hosts' uploads keep queueing for permits, only to find no room.
TEST(FullPool, RefusesWritesAlthoughItIsBusy) {
  TestPool pool(2, 8 * kMiB);
  std::deque<FloodedHost> hosts;
  while (hosts.size() < 3) hosts.emplace_back(pool.world, hosts.size());
  for (auto& it : pool.nodes) it.computer.port.receiving.bytes_per_second = 4 * kMiB;
  for (FloodedHost& host : hosts) host.guest.spawn(host.flood(10'000));
  pool.world.run_for(25s);
  for (const FloodedHost& host : hosts) EXPECT_GT(host.refused, 0);
}

}  // namespace
}  // namespace tierswap
