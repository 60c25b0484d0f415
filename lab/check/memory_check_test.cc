#include "check/memory_check.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

TEST(MemoryCheck, GuestsAndTheTierMayFillTheBudgetButNotPassIt) {
  HostHolding host{.guests = {{100, 100}, {100, 100}}, .tier_entitled_bytes = 50};
  host.tier_held_bytes = 50;
  EXPECT_TRUE(check_memory(host).empty());
  host.tier_held_bytes = 51;
  EXPECT_EQ(check_memory(host).size(), 1);
}

TEST(MemoryCheck, WithFixedLimitsAGuestMayBorrowOnlyFromTheTier) {
  HostHolding host{.guests = {{100, 130}, {100, 10}}, .tier_entitled_bytes = 50};
  host.tier_held_bytes = 20;
  EXPECT_TRUE(check_memory(host).empty());
  host.tier_held_bytes = 21;
  EXPECT_EQ(check_memory(host).size(), 1);
}

TEST(MemoryCheck, WithSharedLimitsOnlyTheBudgetBinds) {
  HostHolding host{.is_shared = true, .guests = {{100, 240}, {100, 10}}, .tier_entitled_bytes = 50};
  EXPECT_TRUE(check_memory(host).empty());
  host.tier_held_bytes = 1;
  EXPECT_EQ(check_memory(host).size(), 1);
}

}  // namespace
}  // namespace tierswap
