#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/run/simulation.h"

namespace tierswap::sim {
namespace {

// The guest's memory ends the simulation if it does.
TEST(ResidentLimit, AGuestThatHasShrunkWithinItNeverPassesItAgain) {
  spdlog::set_level(spdlog::level::critical);
  Simulation sim(1, {.memory_guests = 1, .behavior = {.pause = 200us}});
  for (Node* node : sim.cluster.nodes()) node->start();
  sim.heal();
  sim.cluster.order_vm(sim.cluster.hosts.front(), 256, Activity::rest);
  sim.heal();
  sim.fill();

  Tenant& tenant = *sim.cluster.tenants().front();
  Random& random = sim.world.random();
  const uint32_t least = tenant.behavior.resident_pages;
  tenant.behavior.activity = Activity::work;
  // A slow daemon serves faults between a discard and its news.
  sim.cluster.hosts.front().computer().process.callback_cost = 50us;
  for (int round = 0; round < 2000; ++round) {
    tenant.set_limits({static_cast<uint32_t>(least + random.below(64))});
    sim.world.run_for(random.spread(5ms, 50ms));
  }
}

}  // namespace
}  // namespace tierswap::sim
