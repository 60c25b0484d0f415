// Two nodes that were given one number, by two copies of the cluster folder.
#include <gtest/gtest.h>

#include "io/gather.h"
#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

TEST(OneNumber, OnlyOneOfTwoNodesThatFirstStartAtOnceGetsIt) {
  TestPool pool(2);
  std::vector<Task<Result<>>> starts;
  for (const std::string key : {"first key", "second key"}) {
    TestPool::Node& node = pool.nodes.emplace_back(pool.world, 2, 16 * kMiB);
    node.computer.boot();
    const auto check = [key](const std::string& listed, const std::string&) -> Result<> {
      if (listed.empty() || listed == key) return {};
      return fail(Code::conflict, "it has run with another key");
    };
    node.running =
        std::make_unique<PoolNode>(node.computer.machine(), PoolNodeOptions{.cluster = "test",
                                                                            .id = node.id,
                                                                            .listen = key,
                                                                            .advertise = key,
                                                                            .certificate = key,
                                                                            .check_number = check});
    starts.push_back(node.running->start());
  }
  const std::vector<Result<>> started = pool.world.run(gather(std::move(starts)));
  ASSERT_NE(started[0].has_value(), started[1].has_value());
  const size_t refused = started[0] ? 1 : 0;
  EXPECT_EQ(started[refused].error().message, "it has run with another key");
  const sim::Disk& disk = pool.nodes[2 + refused].computer.disk;
  EXPECT_EQ(disk.durable().read(0, disk.size()), Bytes(disk.size(), '\0'));
}

}  // namespace
}  // namespace tierswap
