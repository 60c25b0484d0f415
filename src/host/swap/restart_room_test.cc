// A guest that restarts at once takes its own place again, on a host that has promised too much.
#include <gtest/gtest.h>

#include "host/swap/memory_budget.h"
#include "host/swap/tuning.h"
#include "sim/world.h"

namespace tierswap {
namespace {

constexpr int64_t kMinimum = 36;
constexpr int64_t kCap = 60;

struct GuestsThatEndedTogether : testing::Test {
  GuestsThatEndedTogether() {
    for (auto* guest : {&one, &two}) guest->set(kMinimum);
    budget.set_cap(kCap);
  }

  static void end(MemoryBudget::Reservation& guest) {
    guest.note_guest_left();
    guest.set(0);
  }

  static bool start(MemoryBudget::Reservation& guest, int64_t pages = kMinimum) {
    if (!guest.check(pages)) return false;
    guest.set(pages);
    return true;
  }

  sim::World world;
  MemoryBudget budget{world.loop, Sharing::none};
  MemoryBudget::Reservation one{budget, "one"};
  MemoryBudget::Reservation two{budget, "two"};
  MemoryBudget::Reservation newcomer{budget, "newcomer"};
};

TEST_F(GuestsThatEndedTogether, BothRestart) {
  end(one);
  end(two);
  EXPECT_TRUE(start(one));
  EXPECT_TRUE(start(two));
}

TEST_F(GuestsThatEndedTogether, LoseTheirRoomToANewcomer) {
  end(one);
  end(two);
  EXPECT_TRUE(start(newcomer));
  EXPECT_FALSE(start(two));
}

TEST_F(GuestsThatEndedTogether, LoseItToOneThatRestartsLarger) {
  end(one);
  end(two);
  EXPECT_TRUE(start(one, kMinimum + 1));
  EXPECT_FALSE(start(two));
}

TEST_F(GuestsThatEndedTogether, LoseItToOneThatEndedLongBefore) {
  end(one);
  world.run_for(tuning::kGuestRestartTime);
  end(two);
  EXPECT_TRUE(start(one));
  EXPECT_FALSE(start(two));
}

}  // namespace
}  // namespace tierswap
