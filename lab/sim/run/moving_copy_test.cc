// A read looks for a page while repair moves its only copy from node to node.
#include <gtest/gtest.h>

#include "format/plain.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct MovingCopy : testing::TestWithParam<uint64_t>, Script {
  MovingCopy() : Script(GetParam()) {}

  std::vector<PoolServer*> holders_of(PageNo page) {
    const Bytes header = Bytes(view_of(page)) + Bytes(view_of(vm().model.id()));
    std::vector<PoolServer*> holders = cluster.pool();
    std::erase_if(holders, [&](PoolServer* server) {
      const Disk& disk = server->computer().disk;
      return !disk.durable().read(0, disk.size()).contains(header);
    });
    return holders;
  }
};

TEST_P(MovingCopy, IsNotLostBecauseItsNewHolderOnceLackedIt) {
  const std::vector<PageNo> pages = pages_where(&PageLocation::in_pool);
  const PageNo page =
      *std::ranges::find_if(pages, [this](PageNo it) { return holders_of(it).size() == 2; });
  const std::vector<PoolServer*> holders = holders_of(page);
  PoolServer& source = *holders[0];
  source.computer().process.pause();
  replace_disk(*holders[1]);
  world.run_for(3s);

  std::optional<Result<>> read;
  Scope reader;
  reader.spawn([](Script& run, PageNo wanted, std::optional<Result<>>& result) -> Task<> {
    const auto contents = co_await run.vm().space()->swap_in(wanted, Need::read);
    result = contents ? Result<>() : fail(contents);
  }(*this, page, read));
  world.run_for(2s);

  // The others have denied having it. The first read that finds a copy there will take a while.
  for (PoolServer* server : cluster.pool()) {
    if (server != &source) server->computer().disk.read_latency = 4s;
  }
  world.fabric.cut(source.computer().port, host.computer().port);
  source.computer().process.resume();
  while (holders_of(page).size() < 2) world.run_for(200ms);
  ASSERT_FALSE(read);
  replace_disk(source);
  world.fabric.mend_all();

  ASSERT_TRUE(world.run_until([&] { return read.has_value(); }, 120s));
  EXPECT_TRUE(*read) << read->error().message;
}

INSTANTIATE_TEST_SUITE_P(Seeds, MovingCopy, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace tierswap::sim
