// Writes that land long after they were made, often after the death of their daemon.
#include <spdlog/spdlog.h>

#include "sim/faults/faults.h"

namespace tierswap::sim {

// Some stalls outlast every timeout.
Task<> stall_drive(Cluster& cluster) {
  Random& random = cluster.world.random();
  Node& node = any_node(cluster);
  co_await wait_until_mid_operation(cluster, node);
  Computer& computer = node.computer();
  const Duration stall = random.chance(0.15) ? random.spread(10s, 15s) : random.spread(50ms, 4s);
  const auto hold_up = [&](Bandwidth& queue, const char* accesses) {
    spdlog::debug("fault: the {} of {} stall for {:.3f} s", accesses, node.name(), seconds(stall));
    queue.busy_until = std::max(queue.busy_until, computer.process.now() + stall);
  };
  const uint64_t kind = random.below(3);
  if (kind != 0) hold_up(computer.disk.writing, "writes");
  if (kind != 1) hold_up(computer.disk.reading, "reads");
  co_await cluster.world.loop.sleep(stall);
}

// As when a member's proxy is paused with them. They arrive in any order, while that daemon or its
// successor talks to another member.
Task<> deliver_etcd_changes_late(Cluster& cluster) {
  Random& random = cluster.world.random();
  Node& node = any_node(cluster);
  EtcdClient& client = node.computer().etcd;
  if (client.hold_change) co_return;
  const auto maybe_restart = [&] {
    if (!random.chance(0.5)) return;
    spdlog::debug("fault: {} crashes", node.name());
    random.chance(0.3) ? node.lose_power() : node.kill();
    node.start();
  };
  spdlog::debug("fault: the changes of {} are held up on their way to etcd", node.name());
  std::vector<Callback> held;
  client.hold_change = [&](Callback deliver) { held.push_back(std::move(deliver)); };
  maybe_restart();
  co_await cluster.world.loop.sleep(random.spread(300ms, 3s));
  client.hold_change = nullptr;
  maybe_restart();
  for (; !held.empty(); held.pop_back()) {
    co_await wait_until_mid_operation(cluster, node);
    spdlog::debug("a change of {} reaches etcd late", node.name());
    std::swap(held[random.below(held.size())], held.back());
    held.back()();
  }
}

}  // namespace tierswap::sim
