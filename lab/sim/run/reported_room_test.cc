// A host's report of its room follows what other hosts take from the pool.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

TEST(ReportedRoom, IsAtMostTenSecondsOld) {
  Simulation sim(1, {.hosts = 2, .pool_nvm_bytes = 4 * kMiB});
  spdlog::set_level(spdlog::level::critical);
  for (Node* node : sim.cluster.nodes()) node->start();
  sim.heal();
  Host& busy = sim.cluster.hosts.back();
  const auto room = [&] { return sim.cluster.hosts.front().shard().status().room_bytes(); };
  sim.cluster.order_vm(busy, 300, Activity::rest);
  sim.world.run_for(20s);
  for (size_t vms = 2; vms < 20; ++vms) {
    const uint64_t before = room();
    sim.cluster.order_vm(busy, 30, Activity::rest);
    ASSERT_TRUE(sim.world.run_until([&] { return busy.tenants.size() == vms; }, 5s));
    ASSERT_TRUE(sim.world.run_until([&] { return room() < before; }, 10s)) << vms;
  }
}

}  // namespace
}  // namespace tierswap::sim
