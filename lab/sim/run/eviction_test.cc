// How real pagers fare on a simulated host whose disks are slow, or cannot bear its guests' writes.
#include <gtest/gtest.h>

#include <numeric>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

constexpr uint32_t kGuests = 4;
constexpr uint32_t kPages = 4096;
constexpr uint32_t kResidentPages = 2048;

// Each guest overwrites its memory in order, so a store needs a swap-in and a swap-out, unless the
// evictor has spared its page since the last round.
class WritingHost : public PagingHost {
 public:
  explicit WritingHost(uint64_t nvm_bytes)
      : PagingHost({.dram_bytes = 256 * kKiB,
                    .host_nvm_bytes = nvm_bytes,
                    .pool_nvm_bytes = 64 * kMiB,
                    .policy = "naive",
                    .sharing = Sharing::none},
                   kGuests, kPages, kPages, {.dense = 1, .resident_pages = kResidentPages}) {}

  // Each guest tries to store so many pages a second. Returns the rates that they settle at.
  std::vector<double> offer(std::vector<double> rates) {
    constexpr Duration kTime = 2s;
    std::vector<double> done(kGuests);
    Scope guests;
    for (uint32_t i = 0; i < kGuests; ++i) guests.spawn(write_loop(i, rates[i], done[i]));
    world.run_for(kTime);
    std::ranges::fill(done, 0);
    fault_rates = {};
    world.run_for(kTime);
    for (double& pages : done) pages /= seconds(kTime);
    for (double& pages : fault_rates) pages /= seconds(kTime);
    return done;
  }
  double total_when_offered(double rate) {
    const std::vector<double> done = offer(std::vector(kGuests, rate / kGuests));
    return std::accumulate(done.begin(), done.end(), 0.0);
  }

  // Of the rates that offer() last returned, the stores to absent pages. Only those cost a write.
  std::array<double, kGuests> fault_rates{};

 private:
  // A guest makes up for a wait of a few milliseconds, but not for a longer one.
  Task<> write_loop(uint32_t number, double rate, double& done) {
    Memory& memory = guest(number).memory();
    for (Time due = world.now();; ++done) {
      const PageNo page = next_pages_[number]++ % kPages;
      if (!memory.is_present(page)) ++fault_rates[number];
      co_await memory.access(page, draw_content(world.random(), 1));
      due = std::max(due + std::chrono::round<Duration>(1s / rate), world.now() - 5ms);
      co_await world.loop.sleep(due - world.now());
    }
  }

  std::array<uint32_t, kGuests> next_pages_{};
};

TEST(Eviction, GuestsKeepTheirPaceOnADiskWithSlowSyncs) {
  WritingHost sim(256 * kMiB);
  sim.host.computer().disk.write_latency = 50ms;
  EXPECT_GT(sim.total_when_offered(2000), 1800);
}

// A swap-out takes up to 0.4 s here, in which each guest needs 200 of its 256 spare frames.
TEST(Eviction, GuestsHardlyWaitForFramesWhileSlowSwapOutsFitTheirHeadroom) {
  WritingHost sim(256 * kMiB);
  sim.host.computer().disk.write_latency = 50ms;
  EXPECT_GT(sim.total_when_offered(2000), 1920);
}

TEST(Eviction, GuestsThatOfferTwiceWhatFullTiersBearGetMostOfTheBestRate) {
  WritingHost sim(24 * kMiB);
  sim.host.computer().disk.writing.bytes_per_second = 20 * kMiB;
  for (PoolServer& node : sim.cluster.pool_servers)
    node.computer().disk.writing.bytes_per_second = 8 * kMiB;
  double best = 0;
  for (const double offered : {2000, 3000, 4000})
    best = std::max(best, sim.total_when_offered(offered));
  ASSERT_LT(best, 3600) << "the host has not reached its limit";
  const double overloaded = sim.total_when_offered(2 * best);
  RecordProperty("rates", fmt::format("{} at best, {} overloaded", best, overloaded));
  EXPECT_GE(overloaded, 0.8 * best);
}

TEST(Eviction, BusyGuestsShareAnOverloadedDiskEquallyAndACalmOneKeepsItsPace) {
  WritingHost sim(256 * kMiB);
  sim.host.computer().disk.writing.bytes_per_second = 20 * kMiB;
  const std::vector<double> done = sim.offer({200, 4000, 8000, 16000});
  RecordProperty("rates", fmt::format("{} {} {} {}", done[0], done[1], done[2], done[3]));
  EXPECT_GT(done[0], 190);
  const auto [least, most] = std::ranges::minmax(std::span(sim.fault_rates).subspan(1));
  EXPECT_GT(least, 0.7 * most);
}

// It grows as a guest of Kestrel's storm does, and has touched 350 MiB.
TEST(Eviction, ALargeGrowingGuestDoesNotNoticeAPauseOfHalfASecond) {
  constexpr PageNo kPausedAt = 90'000;
  constexpr PageNo kAllPages = 96 * 1024;
  PagingHost sim({.dram_bytes = 0,
                  .host_nvm_bytes = 512 * kMiB,
                  .pool_nvm_bytes = 64 * kMiB,
                  .policy = "naive",
                  .sharing = Sharing::none},
                 1, kAllPages, kAllPages, {.dense = 1, .fullness = 0, .resident_pages = 64 * 1024});
  Computer& computer = sim.host.computer();
  Duration longest_wait{};
  for (PageNo page = 0; page < kPausedAt + 4000; ++page) {
    if (page == kPausedAt) computer.disk.writing.busy_until = computer.process.now() + 500ms;
    const Time began = sim.world.now();
    sim.world.run(sim.guest(0).memory().access(page, draw_content(sim.world.random(), 1)));
    longest_wait = std::max(longest_wait, sim.world.now() - began);
    sim.world.run_for(229us);
  }
  EXPECT_LT(seconds(longest_wait), 0.02);
}

// Its 2,000 pages a second have all been new, and it has been evicting for a second.
TEST(Eviction, AGrowingGuestDoesNotNoticeAPauseOfTheDrive) {
  PagingHost sim({.dram_bytes = 0,
                  .host_nvm_bytes = 256 * kMiB,
                  .pool_nvm_bytes = 64 * kMiB,
                  .policy = "naive",
                  .sharing = Sharing::none},
                 1, 16384, 16384, {.dense = 1, .fullness = 0, .resident_pages = 8192});
  Computer& computer = sim.host.computer();
  Duration longest_wait{};
  for (PageNo page = 0; page < 12000; ++page) {
    if (page == 10000) computer.disk.writing.busy_until = computer.process.now() + 300ms;
    const Time began = sim.world.now();
    sim.world.run(sim.guest(0).memory().access(page, draw_content(sim.world.random(), 1)));
    longest_wait = std::max(longest_wait, sim.world.now() - began);
    sim.world.run_for(500us);
  }
  EXPECT_LT(seconds(longest_wait), 0.02);
}

}  // namespace
}  // namespace tierswap::sim
