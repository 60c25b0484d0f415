// Whom a late read from the pool asks next.
#include "host/shard/test_storming_host.h"

namespace tierswap {
namespace {

// The reads share one segment. Its second holder is nearly as far behind as the first, so it is
// passed over at first.
TEST_F(StormingHost, AsksNoNodeWithoutACopyWhileAHolderHasNotBeenAsked) {
  for (int i = 0; i < 2; ++i) pool.add_node();
  MemoryBackend& vm = add_vm("vm", 128 * kMiB);
  fill(vm, kNvmPages * 9 / 10);
  world.run_for(15s);
  PageNo first = 0;
  while (first < kNvmPages && !vm.backpressure.is_in_pool(first)) ++first;
  ASSERT_LT(first, kNvmPages);

  int denials = 0;
  for (TestPool::Node& node : pool.nodes) {
    node.computer.disk.read_latency = 40ms;
    node.computer.port.tamper = [&denials](bool is_reply, const Bytes& message) {
      pb::Reply reply;
      if (is_reply && reply.ParseFromString(message) &&
          failed_with(outcome(reply), Code::not_found))
        ++denials;
    };
  }
  Scope reads;
  for (int i = 0; i < 4; ++i) {
    reads.spawn([](SwapSpace& space, PageNo page) -> Task<> {
      EXPECT_TRUE(co_await space.swap_in(page, Need::read));
    }(vm.space, first));
    world.run_for(5ms);
  }
  EXPECT_TRUE(world.run_until([&reads] { return reads.size() == 0; }, 5s));
  for (TestPool::Node& node : pool.nodes) node.computer.port.tamper = nullptr;
  EXPECT_EQ(denials, 0);
}

}  // namespace
}  // namespace tierswap
