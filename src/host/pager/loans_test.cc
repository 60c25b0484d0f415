// A modelled machine must not run out of memory, whoever asks for what a borrower holds.
#include <gtest/gtest.h>

#include "host/pager/fake_space_test.h"
#include "host/pager/pager.h"
#include "sim/memory.h"

namespace tierswap {
namespace {

constexpr int64_t kPagesPerGiB = kGiB / kPageSize;
constexpr Duration kTick = 10ms;

// It fills its limit at once, and gives frames up at its rate.
struct Borrower final : MemoryBudget::User {
  Borrower(MemoryBudget& budget, int64_t size, EnclosureFinder finder = {})
      : ram(size), membership(budget, *this, false, std::move(finder)) {
    membership.update();
  }

  bool is_guest() const override { return true; }
  void describe(MemoryShare& share) const override {
    share.entitlement = share.minimum = 16;
    share.maximum = ram;
  }
  void measure(MemoryShare& share, Duration) override {
    share.unmet = ram - pages;
    share.gain = 1;
  }
  int64_t held() const override { return pages; }
  int64_t limit() const override { return pages; }
  void move_limit_to(int64_t next) override {
    target = next;
    pages = std::max(pages, next);
  }
  void repay(int64_t most) { pages = std::max(target, pages - most); }

  const int64_t ram;
  int64_t pages = 0;
  int64_t target = 0;
  MemoryBudget::Membership membership;
};

// Guests hold 60 GiB of 320, and 100 are free.
struct GrowingProgram : testing::Test {
  int64_t available() const { return 160 * kPagesPerGiB - taken - (guests ? guests->pages : 0); }

  // The rates are in GiB a second. It returns the least that was available.
  int64_t take(int64_t gib, double rate, double repayment_rate) {
    const auto per_tick = [](double gib_a_second) {
      return static_cast<int64_t>(gib_a_second * kPagesPerGiB * seconds(kTick));
    };
    int64_t least = available();
    for (const int64_t end = taken + gib * kPagesPerGiB; taken < end; world.run_for(kTick)) {
      taken += per_tick(rate);
      awaited = std::max<int64_t>(awaited - per_tick(rate), 0);
      guests->repay(per_tick(repayment_rate));
      least = std::min(least, available());
    }
    return least;
  }

  sim::World world;
  int64_t taken = 0;
  int64_t awaited = 0;
  std::unique_ptr<Borrower> guests;
  MemoryBudget budget{world.loop, Sharing::machine, 0, {}, [this] {
                        return MachineMemory{.total = 320 * kPagesPerGiB,
                                             .available = available(),
                                             .awaited = awaited};
                      }};

  void SetUp() override {
    guests = std::make_unique<Borrower>(budget, 60 * kPagesPerGiB);
    world.run_for(1s);
    ASSERT_EQ(guests->pages, guests->ram);
  }
  void TearDown() override { guests.reset(); }
};

TEST_F(GrowingProgram, ThatOutrunsTheGuestsHasThemRepayEarly) { EXPECT_GT(take(123, 2, 0.6), 0); }

TEST_F(GrowingProgram, CallsNothingInWhileItCouldDoAsMuchAgain) {
  take(30, 10, 0.6);
  EXPECT_EQ(guests->pages, guests->ram);
}

TEST_F(GrowingProgram, CallsNothingInBeforeTheReserveIfGuestsCanKeepUp) {
  take(64, 0.1, 0.6);
  EXPECT_EQ(guests->pages, guests->ram);
}

TEST_F(GrowingProgram, NorIfItIsAnUnpagedGuestThatWasExpected) {
  awaited = 64 * kPagesPerGiB;
  take(64, 10, 0.6);
  EXPECT_EQ(guests->pages, guests->ram);
}

TEST_F(GrowingProgram, IsForgottenOnceItSlowsDown) {
  take(60, 2, 0.6);
  EXPECT_LT(guests->pages, guests->ram);
  take(1, 0.01, 0.6);
  EXPECT_EQ(guests->pages, guests->ram);
}

enum class Bound : uint8_t { machine, cgroup };
using ReturningGuest = testing::TestWithParam<Bound>;

// Its frames were vacant, and so free memory, while a restarted daemon lent them to another guest.
TEST_P(ReturningGuest, GetsItsVacantFramesBackOnlyAsTheBorrowerGivesThemUp) {
  constexpr uint32_t kRoom = 1000;
  constexpr uint32_t kEntitlement = 512;
  const bool is_enclosed = GetParam() == Bound::cgroup;
  sim::World world;
  const Borrower* holder = nullptr;
  const auto used = [&] { return holder == nullptr ? 0 : holder->pages; };
  EnclosureFinder finder;
  if (is_enclosed) finder = [&] { return std::vector{Enclosure{"slice", kRoom, used()}}; };
  MemoryBudget budget(world.loop, is_enclosed ? Sharing::all : Sharing::machine, 0, {}, [&] {
    return MachineMemory{.available = kRoom - used() - MachineMemory().room_for_loans()};
  });
  Borrower borrower(budget, kRoom, finder);
  holder = &borrower;
  borrower.pages = kRoom * 3 / 4;

  FakeSpace space(world.loop, 2 * kEntitlement);
  const MemoryBackend own = space.backend();
  const auto memory =
      std::make_shared<sim::Memory>(world, world.loop, 2 * kEntitlement, kEntitlement, true);
  memory->note_limit(kEntitlement);
  const Pager pager(world.loop,
                    {own.space, own.direct, own.batches, own.cache, own.backpressure, budget,
                     own.window, own.throttle, own.policy, own.metrics},
                    *memory, {.entitlement = kEntitlement, .minimum = kEntitlement}, finder);
  world.run_for(1s);
  EXPECT_LE(memory->noted_limit().value_or(0) + borrower.pages, kRoom);
  borrower.repay(kRoom);
  world.run_for(1s);
  EXPECT_GE(memory->noted_limit(), kEntitlement);
}

INSTANTIATE_TEST_SUITE_P(Under, ReturningGuest, testing::Values(Bound::machine, Bound::cgroup));

}  // namespace
}  // namespace tierswap
