// What the budget does while it cannot tell how much memory the machine has left, or what absent
// guests hold.
#include <gtest/gtest.h>

#include "base/limits.h"
#include "host/swap/memory_budget.h"
#include "sim/world.h"

namespace tierswap {
namespace {

constexpr int64_t kEntitlement = 1000;

// It fills whatever limit it gets.
struct Borrower final : MemoryBudget::User {
  bool is_guest() const override { return true; }
  void describe(MemoryShare& share) const override {
    share.minimum = kEntitlement / 8;
    share.entitlement = kEntitlement;
    share.maximum = 100 * kEntitlement;
  }
  void measure(MemoryShare& share, Duration) override {
    share.unmet = kEntitlement;
    share.gain = 1;
  }
  int64_t held() const override { return pages; }
  int64_t limit() const override { return pages; }
  void move_limit_to(int64_t target) override { pages = target; }

  int64_t pages = 0;
};

enum class Reading : uint8_t { whole, incomplete, failed };

struct BlindBudgetTest : testing::TestWithParam<Reading> {
  Result<MachineMemory> read() const {
    if (reading == Reading::failed) return fail(Code::io, "cannot read /proc/meminfo");
    return MachineMemory{.available = free - guest.pages - MachineMemory().room_for_loans(),
                         .is_complete = reading == Reading::whole};
  }

  sim::World world;
  Reading reading = Reading::whole;
  int64_t free = 50 * kEntitlement;
  int64_t swap_room = 2 * kEntitlement;
  Borrower guest;
  MemoryBudget budget{world.loop, Sharing::machine, 0, {}, [this] { return read(); }};
  MemoryBudget::Membership membership{budget, guest, false};
};

TEST_P(BlindBudgetTest, KeepsItsLoansAndMakesNoNewOne) {
  budget.set_swap_room([this] { return swap_room; });
  membership.update();
  world.run_for(5s);
  ASSERT_EQ(guest.pages, 3 * kEntitlement);
  reading = GetParam();
  swap_room = 100 * kEntitlement;
  world.run_for(5s);
  EXPECT_EQ(guest.pages, 3 * kEntitlement);
  EXPECT_EQ(membership.unclaimed_pages(), 0);
  reading = Reading::whole;
  world.run_for(5s);
  EXPECT_GT(guest.pages, 10 * kEntitlement);
}

TEST_P(BlindBudgetTest, PromisesARunningGuestNothingMore) {
  MemoryBudget::Reservation running(budget, "web");
  running.set(kEntitlement);
  ASSERT_TRUE(running.check(kEntitlement + 1));
  reading = GetParam();
  EXPECT_TRUE(running.check(kEntitlement));
  EXPECT_TRUE(failed_with(running.check(kEntitlement + 1), Code::unreachable));
}

// Under Sharing::machine a guest's last limit is only what it had in use.
TEST(BlindBudgetOfAbsentees, AGuestThatReturnsFirstHasItsEntitlementIfTheMachineHasRoom) {
  sim::World world;
  const MachineMemory machine{.available = 50 * kEntitlement - MachineMemory().room_for_loans()};
  MemoryBudget budget(world.loop, Sharing::machine, 600 * kPageSize, {}, [&] { return machine; });
  MemoryBudget::Reservation stopped(budget, "stopped");
  const MemoryBudget::Absentee absentee(stopped, 100);
  Borrower guest;
  guest.pages = 500;
  MemoryBudget::Membership membership(budget, guest, true);
  membership.update();
  EXPECT_EQ(guest.pages, kEntitlement);
  EXPECT_GE(budget.status(0.01).budget_bytes(), (kEntitlement + 100) * kPageSize);
}

INSTANTIATE_TEST_SUITE_P(Each, BlindBudgetTest,
                         testing::Values(Reading::incomplete, Reading::failed));

}  // namespace
}  // namespace tierswap
