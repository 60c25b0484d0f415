// A host's NVM file is overwritten under its running daemon, which may go on to vouch for it, as at
// the end of a migration. That destroys the only copy of some local pages, and must do no more.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

enum class Overwrite : uint8_t { with_earlier_copy, with_zeros };
enum class Then : uint8_t { runs_on, restarts, reboots };

class OverwrittenDisk : public testing::TestWithParam<std::tuple<Overwrite, Then, int>>,
                        protected Script {
 protected:
  // The model objects to any contents but the last that were acknowledged.
  size_t count_readable(const std::vector<PageNo>& pages) {
    return std::ranges::count_if(pages, [&](PageNo page) {
      return world.run(vm().space()->swap_in(page, Need::read)).has_value();
    });
  }
};

TEST_P(OverwrittenDisk, EachPageIsRightOrAnErrorAndThoseInThePoolSurvive) {
  const auto [overwrite, then, later_commits] = GetParam();
  Computer& computer = host.computer();
  const std::vector<PageNo> local = pages_where(&PageLocation::is_local);
  const std::vector<PageNo> destroyed(local.begin(), local.begin() + 8);
  const Image earlier = computer.disk.durable();
  ASSERT_EQ(write_all(destroyed), destroyed.size());
  computer.disk.restore(overwrite == Overwrite::with_zeros ? Image() : earlier);
  host.allowed_failures.may_lose_any_page = true;
  for (int i = 0; i < later_commits; ++i) std::ignore = world.run(write(local.back()));
  world.run_for(2s);
  const std::vector<PageNo> pooled = pages_where(&PageLocation::in_pool);

  if (then != Then::runs_on) {
    then == Then::reboots ? host.lose_power() : host.kill();
    host.may_refuse_disk = true;
    cluster.note_lost_disk(host);
    host.start();
    // The runbook's way out for a journal beyond repair.
    if (!host_comes_back() && host.refusals > 0) replace_disk(host);
    ASSERT_TRUE(host_comes_back()) << host.waiting_for();
  }
  EXPECT_EQ(count_readable(destroyed), 0);
  EXPECT_EQ(count_readable(pooled), pooled.size());
  count_readable(local);
}

INSTANTIATE_TEST_SUITE_P(
    WhateverFollows, OverwrittenDisk,
    testing::Combine(testing::Values(Overwrite::with_earlier_copy, Overwrite::with_zeros),
                     testing::Values(Then::runs_on, Then::restarts, Then::reboots),
                     testing::Values(1, 300)));

}  // namespace
}  // namespace tierswap::sim
