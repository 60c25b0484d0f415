// The budget keeps guests within their enclosures, however much a lender has to spare.
#include <gtest/gtest.h>

#include "host/swap/memory_budget.h"
#include "sim/world.h"

namespace tierswap {
namespace {

constexpr int64_t kEntitlement = 1000;
constexpr int64_t kMinimum = 250;

// It fills its limit at once, and gives frames up at once unless it is stuck.
struct Guest final : MemoryBudget::User {
  Guest(MemoryBudget& budget, EnclosureFinder finder, int64_t entitled = kEntitlement)
      : is_hungry(finder != nullptr),
        entitlement(entitled),
        membership(budget, *this, false, std::move(finder)) {
    membership.update();
  }

  bool is_guest() const override { return true; }
  void describe(MemoryShare& share) const override {
    share.entitlement = entitlement;
    share.minimum = kMinimum;
    share.maximum = 100 * kEntitlement;
  }
  void measure(MemoryShare& share, Duration) override {
    share.unmet = is_hungry ? kEntitlement : -pages;
    share.gain = is_hungry ? 1 : 0;
  }
  int64_t held() const override { return pages; }
  int64_t limit() const override { return pages; }
  void move_limit_to(int64_t target) override {
    if (target > pages || !is_stuck) pages = target;
  }

  const bool is_hungry;
  const int64_t entitlement;
  bool is_stuck = false;
  int64_t pages = 0;
  MemoryBudget::Membership membership;
};

struct EnclosureTest : testing::Test {
  Guest& start() {
    return guests.emplace_back(budget, [this]() -> Result<std::vector<Enclosure>> {
      if (is_unreadable) return fail(Code::io);
      return std::vector{Enclosure{"slice", limit, held() + others, limit_for_loans}};
    });
  }

  int64_t held() const {
    int64_t pages = 0;
    for (const Guest& guest : guests) pages += guest.pages;
    return pages;
  }

  int64_t most_held_in(Duration time) {
    int64_t most = held();
    for (const Time end = world.loop.now() + time; world.loop.now() < end;) {
      world.run_for(10ms);
      most = std::max(most, held());
    }
    return most;
  }

  sim::World world;
  MemoryBudget budget{world.loop, Sharing::all};
  int64_t limit = 3500;
  int64_t limit_for_loans = INT64_MAX;
  int64_t others = 500;
  bool is_unreadable = false;
  Guest lender{budget, {}, 20 * kEntitlement};
  std::list<Guest> guests;
};

TEST_F(EnclosureTest, AGuestBorrowsWhatIsLeftAndFollowsChanges) {
  start();
  EXPECT_EQ(most_held_in(30s), 3000);
  EXPECT_EQ(lender.pages, 18 * kEntitlement) << "it lends nothing that cannot be used";
  others = 2000;
  world.run_for(1s);
  EXPECT_EQ(held(), 1500);
  limit = 8000;
  EXPECT_EQ(most_held_in(30s), 6000);
  is_unreadable = true;
  EXPECT_EQ(most_held_in(30s), 6000);
}

TEST_F(EnclosureTest, AnEntitlementGivesWayButAMinimumDoesNot) {
  limit = 1100;
  start();
  EXPECT_EQ(most_held_in(5s), 600);
  limit = 600;
  world.run_for(1s);
  EXPECT_EQ(held(), kMinimum);
}

TEST_F(EnclosureTest, ALimitForLoansLeavesTheEntitlementAlone) {
  limit_for_loans = 2500;
  start();
  EXPECT_EQ(most_held_in(30s), 2000);
  limit_for_loans = 600;
  world.run_for(1s);
  EXPECT_EQ(held(), kEntitlement);
}

TEST_F(EnclosureTest, TwoGuestsDoNotBothTakeTheSameRoom) {
  start();
  start();
  EXPECT_LE(most_held_in(30s), 3000);
  EXPECT_GE(held(), 2990);
}

TEST_F(EnclosureTest, AMinimumThatIsNotYetTakenIsSpokenForAndALoanIsNot) {
  start();
  world.run_for(30s);
  start().pages = 100;
  const std::vector slice{Enclosure{"slice", limit, held() + others}};
  MemoryBudget::Reservation newcomer(budget, "newcomer");
  EXPECT_TRUE(newcomer.check_within(slice, 3000 - 2 * kMinimum));
  EXPECT_FALSE(newcomer.check_within(slice, 3000 - 2 * kMinimum + 1));
  EXPECT_TRUE(newcomer.check_within(std::vector{Enclosure{"other", 3000, 0}}, 3000));
}

TEST_F(EnclosureTest, GuestsThatAreAdmittedTogetherAreNotPromisedTheSameRoom) {
  const std::vector slice{Enclosure{"slice", limit, others}};
  MemoryBudget::Reservation first(budget, "first");
  MemoryBudget::Reservation second(budget, "second");
  ASSERT_TRUE(first.check_within(slice, 2000));
  first.set(2000);
  EXPECT_TRUE(second.check_within(slice, 1000));
  EXPECT_FALSE(second.check_within(slice, 1001));
  EXPECT_TRUE(failed_with(second.check_within(fail(Code::io), 1), Code::unreachable));
}

TEST_F(EnclosureTest, NothingNewIsLentWhileItCannotBeRead) {
  is_unreadable = true;
  start();
  EXPECT_EQ(most_held_in(30s), kMinimum);
  is_unreadable = false;
  EXPECT_EQ(most_held_in(30s), 3000);
}

TEST_F(EnclosureTest, TheRoomOfAGuestThatLeavesIsLentOnlyOnceItIsSeenToBeFree) {
  start();
  start();
  world.run_for(30s);
  others += guests.back().pages;  // As after `vm unpage`.
  guests.pop_back();
  EXPECT_LE(most_held_in(5s) + others, limit);
}

TEST_F(EnclosureTest, ANewGuestGetsItsEntitlementOnceABorrowerHasRepaid) {
  Guest& borrower = start();
  world.run_for(30s);
  borrower.is_stuck = true;
  const Guest& newcomer = start();
  EXPECT_EQ(most_held_in(1s), 3000);
  borrower.is_stuck = false;
  EXPECT_EQ(most_held_in(5s), 3000);
  EXPECT_GE(newcomer.pages, kEntitlement);
}

}  // namespace
}  // namespace tierswap
