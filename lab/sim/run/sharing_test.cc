// The balancer's promises, on a simulated host with real pagers. Its budget is audited throughout.
#include <gtest/gtest.h>

#include "sim/health.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

constexpr uint32_t kPages = 2048;
constexpr uint32_t kEntitlement = 1024;

enum class Order : uint8_t { random, sequential };

// Every guest has written all of its pages, and rests until it is told to read some.
class SharedHost : public PagingHost {
 public:
  explicit SharedHost(uint32_t guests, Sharing sharing = Sharing::all, uint32_t quota = kPages)
      : PagingHost({.dram_bytes = 256 * kKiB,
                    .host_nvm_bytes = 32 * kMiB,
                    .pool_nvm_bytes = 16 * kMiB,
                    .policy = "heat",
                    .sharing = sharing},
                   guests, kPages, quota,
                   {.dense = 0, .resident_pages = kEntitlement, .borrows = true}),
        readers_(guests),
        waited_(guests) {}

  uint32_t held(uint32_t number) { return guest(number).held_pages(); }
  pb::MemoryBudgetStatus budget() { return host.shard().status().memory(); }

  // The guest reads its first `pages`, with this pause between reads.
  void read(uint32_t number, uint32_t pages, Duration pause, Order order = Order::random) {
    readers_[number].emplace().spawn(read_loop(number, pages, pause, order));
  }
  // The guest stores to each of its pages every 10 ms, on so many processors that a fault holds up
  // few of those stores.
  void keep_storing(uint32_t number) {
    constexpr uint32_t kSlice = 8;
    readers_[number].emplace();
    for (PageNo page = 0; page < kPages; page += kSlice) {
      readers_[number]->spawn(store_loop(number, {page, kSlice}));
    }
  }
  void rest(uint32_t number) { readers_[number].reset(); }

  // Guest 3, which has a quarter of the usual entitlement.
  void add_guest(uint32_t pages) {
    pb::VmSpec spec;
    spec.set_name("3");
    spec.set_size_bytes(pages * kPageSize);
    spec.set_quota_bytes(spec.size_bytes());
    host.order_vm(spec, {.dense = 0, .resident_pages = kEntitlement / 4, .borrows = true});
    heal();
  }

  void run_audited(Duration time) {
    for (const Time end = world.now() + time; world.now() < end; world.run_for(100ms)) {
      audit_bounds(cluster);
    }
  }
  std::vector<double> stalls_over(Duration time) {
    std::ranges::fill(waited_, 0s);
    run_audited(time);
    std::vector<double> stalls;
    for (const Duration waited : waited_) stalls.push_back(seconds(waited) / seconds(time));
    return stalls;
  }

  uint64_t stores = 0;

 private:
  Task<> read_loop(uint32_t number, uint32_t pages, Duration pause, Order order) {
    for (uint64_t count = 0;; ++count) {
      const PageNo page = order == Order::random ? world.random().below(pages) : count % pages;
      const Time start = world.now();
      co_await guest(number).memory().access(page, std::nullopt);
      waited_[number] += world.now() - start;
      co_await world.loop.sleep(pause);
    }
  }

  Task<> store_loop(uint32_t number, PageRange pages) {
    const ContentId content = draw_content(world.random(), 0);
    for (;; co_await world.loop.sleep(10ms)) {
      for (PageNo page = pages.first; page < pages.end(); ++page, ++stores) {
        co_await guest(number).memory().access(page, content);
      }
    }
  }

  std::vector<std::optional<Scope>> readers_;
  std::vector<Duration> waited_;
};

TEST(Sharing, IdleGuestsLendUntilABusyOneFits) {
  SharedHost sim(3);
  sim.read(0, kPages, 1ms);
  EXPECT_GT(sim.stalls_over(1s)[0], 0.01);
  sim.run_audited(40s);
  EXPECT_GT(sim.held(0), kPages * 0.98);
  EXPECT_LT(sim.stalls_over(5s)[0], 0.001);
}

TEST(Sharing, GuestsBorrowOnlyFromTheDramTierIfTheHostSaysSo) {
  SharedHost sim(2, Sharing::dram_tier);
  sim.read(0, kPages, 1ms);
  sim.run_audited(40s);
  EXPECT_LE(sim.held(0), kEntitlement + 64);
  EXPECT_GT(sim.held(1), kEntitlement * 0.8);
}

TEST(Sharing, AGuestThatWakesUpHasItsEntitlementBackWithinTwoSeconds) {
  SharedHost sim(2);
  sim.read(0, kPages, 1ms);
  sim.run_audited(50s);
  ASSERT_LT(sim.held(1), kEntitlement / 4);
  sim.read(1, kPages, 1ms);
  sim.run_audited(2s);
  EXPECT_GT(sim.held(1), kEntitlement * 0.9);
}

TEST(Sharing, ALenderThatWakesUpGetsItsPagesBackWithoutFaultingOnEach) {
  SharedHost sim(2);
  sim.read(0, kPages, 1ms);
  sim.read(1, 800, 200us);
  sim.run_audited(3s);
  sim.rest(1);
  sim.run_audited(60s);
  ASSERT_LT(sim.held(1), kEntitlement / 4);
  sim.read(1, 800, 1ms);
  sim.run_audited(400ms);  // Too short to touch half of them.
  EXPECT_GT(sim.held(1), 750);
}

TEST(Sharing, NeitherAScannerNorAHostileGuestTakesAWorkingSet) {
  for (const Order order : {Order::sequential, Order::random}) {
    SharedHost sim(2);
    sim.guest(1).memory().set_unmaps(true);  // Or the host cannot tell which pages it uses.
    sim.guest(0).set_limits({.entitlement = kEntitlement, .weight = 100});
    sim.read(0, kPages, 200us, order);
    sim.read(1, 700, 1ms);
    sim.run_audited(10s);
    // With a fixed limit it would not stall at all.
    for (int period = 0; period < 4; ++period) EXPECT_LT(sim.stalls_over(5s)[1], 0.005);
    EXPECT_GT(sim.held(1), 650);
    // It lends the rest, except for some seconds after each slow miss.
    uint32_t held = 0;
    for (int second = 0; second < 60; ++second, sim.run_audited(1s)) held += sim.held(1);
    EXPECT_LT(held / 60, 800);
  }
}

TEST(Sharing, NorThatOfAGuestWhoseAccessesCannotBeTracked) {
  SharedHost sim(2);
  sim.guest(1).memory().set_unmaps(false);
  sim.guest(0).set_limits({.entitlement = kEntitlement, .weight = 100});
  sim.read(0, kPages, 200us);
  sim.read(1, 700, 1ms);
  for (int second = 0; second < 30; ++second) {
    sim.run_audited(1s);
    EXPECT_GT(sim.held(1), 650);
  }
}

TEST(Sharing, MemoryDoesNotOscillateBetweenEqualGuests) {
  SharedHost sim(3);
  sim.read(0, kPages, 2ms);
  sim.read(1, kPages, 2ms);
  sim.run_audited(50s);
  std::vector<uint32_t> held;
  for (int second = 0; second < 30; ++second, sim.run_audited(1s)) held.push_back(sim.held(0));
  const auto [least, most] = std::ranges::minmax(held);
  EXPECT_LT(most - least, kEntitlement / 10);
}

TEST(Sharing, MemoryFollowsTheLoadFromOneGuestToAnother) {
  SharedHost sim(3);
  sim.read(0, kPages, 1ms);
  sim.run_audited(50s);
  sim.rest(0);
  sim.read(1, kPages, 1ms);
  sim.run_audited(20s);
  EXPECT_GT(sim.held(1), kPages * 0.9);
}

TEST(Sharing, AMinimumAndAMaximumHold) {
  SharedHost sim(3);
  sim.guest(0).set_limits({.entitlement = kEntitlement, .maximum = 1800});
  sim.guest(1).set_limits({.entitlement = kEntitlement, .minimum = 900});
  sim.read(0, kPages, 1ms);
  sim.run_audited(40s);
  // Its vacant frames follow its bursts of faults, so one moment says little about what it holds.
  uint32_t held = 0;
  for (int second = 0; second < 10; ++second) {
    sim.run_audited(1s);
    EXPECT_EQ(sim.guest(0).memory().noted_limit(), 1800);
    held += sim.held(0);
  }
  EXPECT_GT(held / 10, 1700);          // Its memory ends the simulation above the maximum.
  EXPECT_GT(sim.held(1), 900 * 0.85);  // Some of its frames are vacant.
  EXPECT_LT(sim.held(2), 500);
}

TEST(Sharing, TheHeavierOfTwoEqualGuestsGetsWhatIsLent) {
  SharedHost sim(3);
  sim.guest(1).set_limits({.entitlement = kEntitlement, .weight = 10});
  sim.read(0, kPages, 2ms);
  sim.read(1, kPages, 2ms);
  sim.run_audited(50s);
  EXPECT_GT(sim.held(1), sim.held(0) + kEntitlement / 2);
  EXPECT_GT(sim.held(0), kEntitlement * 0.8);
}

TEST(Sharing, AGuestLendsNoMoreThanItsQuotaHasRoomFor) {
  SharedHost sim(2, Sharing::all, 1400);
  sim.read(0, kPages, 1ms);
  sim.run_audited(50s);
  EXPECT_GE(sim.held(1), kPages - 1400);
  EXPECT_LT(sim.held(1), kPages - 1400 + 100);
}

TEST(Sharing, LoansSurviveARestartWithinTheBudget) {
  SharedHost sim(2);
  sim.read(0, kPages, 1ms);
  sim.run_audited(50s);
  sim.read(1, kPages, 100ms);
  sim.host.kill();
  sim.host.start();
  sim.run_audited(3s);
  EXPECT_GT(sim.held(0), kEntitlement * 1.5);
}

TEST(Sharing, ACapIsReachedSoonEvenFromAGuestThatHoldsAllOfItsMemory) {
  SharedHost sim(3);
  sim.read(0, kPages, 1ms);
  sim.run_audited(50s);
  sim.host.set_memory_cap(kEntitlement * kPageSize);
  sim.run_audited(1s);
  EXPECT_LE(sim.held(0) + sim.held(1) + sim.held(2), kEntitlement);
  EXPECT_EQ(sim.budget().owed_bytes(), 0);
  sim.host.set_memory_cap(0);
  sim.run_audited(20s);
  EXPECT_GT(sim.held(0), kPages * 0.9);
}

// Its machine has nothing to lend while the guests first write their pages.
class MachineLoans : public testing::Test, protected SharedHost {
 protected:
  MachineLoans() : SharedHost(3, Sharing::machine) {}

  uint32_t all_held() { return held(0) + held(1) + held(2); }
  // A guest of twice the usual size starts, and writes all of its pages.
  Tenant& start_and_fill() {
    add_guest(2 * kPages);
    for (PageNo page = 0; page < 2 * kPages; ++page) {
      world.run(guest(3).memory().access(page, draw_content(world.random(), 0)));
      world.run_for(250us);
    }
    return guest(3);
  }
};

TEST_F(MachineLoans, NothingIsEvictedWhileThereIsRoomForWhatIsUsed) {
  host.lendable_pages = 4 * kPages + kPages / 2;  // The guests have five times kPages.
  run_audited(1s);
  const uint32_t of_others = all_held();
  EXPECT_EQ(start_and_fill().held_pages(), 2 * kPages);
  EXPECT_EQ(all_held(), of_others);
}

TEST_F(MachineLoans, LoansAreRepaidFirstAndThenEntitlementsDownToTheMinimums) {
  host.lendable_pages = 10 * kPages;
  for (uint32_t number = 0; number < 3; ++number) read(number, kPages, 1ms, Order::sequential);
  run_audited(5s);
  EXPECT_EQ(all_held(), 3 * kPages);

  host.lendable_pages = 0;
  run_audited(1s);
  EXPECT_LE(all_held(), 3 * kEntitlement + 64);
  EXPECT_GT(all_held(), 3 * kEntitlement * 0.8);

  const int64_t no_room = MachineMemory().room_for_loans() - MachineMemory().room();
  host.lendable_pages = no_room + kEntitlement;
  run_audited(1s);
  EXPECT_LE(all_held(), kEntitlement * 1.05);
  host.lendable_pages = no_room;
  run_audited(1s);
  for (uint32_t number = 0; number < 3; ++number)
    EXPECT_EQ(guest(number).memory().noted_limit(), kEntitlement / 8);
}

TEST(MachineLoan, WithOrWithoutThePoolItGrowsOnlyAsFarAsLocalNvmCouldTakeItBack) {
  constexpr uint64_t kNvmPages = 32 * kMiB / kPageSize;
  SharedHost sim(0, Sharing::machine);
  sim.host.lendable_pages = 100 * kPages;
  sim.add_guest(5 * kPages);
  const auto loans = [&] {
    sim.run_audited(5s);
    return (sim.budget().budget_bytes() - sim.budget().entitled_bytes()) / kPageSize;
  };
  EXPECT_LT(loans(), kNvmPages);
  EXPECT_GT(loans(), kNvmPages / 2);
  for (PoolServer* node : sim.cluster.pool()) node->kill();
  EXPECT_LT(loans(), kNvmPages);
  EXPECT_GT(loans(), kNvmPages / 2);
}

TEST_F(MachineLoans, ACapAndAMaximumStillBind) {
  host.lendable_pages = 10 * kPages;
  guest(0).set_limits({.entitlement = kEntitlement, .maximum = 1500});
  for (uint32_t number = 0; number < 3; ++number) read(number, kPages, 1ms, Order::sequential);
  run_audited(5s);
  EXPECT_LE(held(0), 1500);
  EXPECT_EQ(held(1), kPages);
  host.set_memory_cap(2 * kPages * kPageSize);
  run_audited(1s);
  EXPECT_LE(all_held(), 2 * kPages);
}

TEST_F(MachineLoans, NeitherARestartNorANewGuestCallsALoanIn) {
  host.lendable_pages = 10 * kPages;
  read(0, kPages, 1ms, Order::sequential);
  run_audited(5s);
  rest(0);
  host.kill();
  host.start();
  run_audited(10s);
  start_and_fill();
  EXPECT_EQ(held(0), kPages);
}

// On such a disk, each victim is stored to long before it has been saved.
class StoringBorrower : public testing::Test, protected SharedHost {
 protected:
  StoringBorrower() : SharedHost(3) {
    read(0, kPages, 1ms);
    run_audited(50s);
    keep_storing(0);
    run_audited(2s);
    EXPECT_GT(held(0), kPages * 0.98);
    host.computer().disk.write_latency = 50ms;
  }
};

TEST_F(StoringBorrower, ShrinksToANewMaximum) {
  guest(0).set_limits({.entitlement = kEntitlement, .maximum = kPages - 128}, false);
  run_audited(10s);
  EXPECT_LE(held(0), kPages - 128);
}

TEST_F(StoringBorrower, GivesItsLoanBack) {
  read(1, kPages, 1ms);
  read(2, kPages, 1ms);
  run_audited(20s);
  EXPECT_GT(std::min(held(1), held(2)), kEntitlement * 0.8);
}

TEST_F(StoringBorrower, RunsOnWhileNothingCanBeSaved) {
  host.computer().disk.write_latency = 1h;
  guest(0).set_limits({.entitlement = kEntitlement, .maximum = kPages - 128}, false);
  world.run_for(8s);
  stores = 0;
  world.run_for(1s);
  EXPECT_GT(stores, 90 * kPages);
}

TEST(Sharing, TheSpareMemoryCanBeTakenWithinTheStallTarget) {
  SharedHost sim(3);
  sim.read(0, 900, 1ms);
  sim.read(1, kPages, 50ms);
  sim.run_audited(10s);
  const pb::MemoryBudgetStatus before = sim.budget();
  EXPECT_GT(before.spare_bytes(), kEntitlement / 2 * kPageSize);
  sim.host.set_memory_cap(before.budget_bytes() - before.spare_bytes());
  sim.run_audited(10s);
  const std::vector<double> stalls = sim.stalls_over(10s);
  EXPECT_LT((stalls[0] + stalls[1] + stalls[2]) / 3, 0.01);

  for (uint32_t number = 0; number < 3; ++number) sim.read(number, kPages, 1ms);
  sim.run_audited(5s);
  EXPECT_EQ(sim.budget().spare_bytes(), 0);
}

}  // namespace
}  // namespace tierswap::sim
