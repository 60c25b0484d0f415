#include "base/rare_path.h"
#include "sim/faults/faults.h"
#include "sim/violation.h"

namespace tierswap::sim {
namespace {

void crash(Node& node, bool loses_power) {
  spdlog::debug("fault: {} {}", node.name(), loses_power ? "loses power" : "is killed");
  loses_power ? node.lose_power() : node.kill();
}

Task<> crash_and_restart(Cluster& cluster, Node& node) {
  co_await wait_until_mid_operation(cluster, node);
  crash(node, cluster.world.random().chance(0.5));
  if (dynamic_cast<Host*>(&node) && cluster.world.random().chance(0.1)) node.lose_rollback_marker();
  co_await random_pause(cluster);
  node.start();
}

}  // namespace

Node& any_node(Cluster& cluster) {
  Random& random = cluster.world.random();
  if (random.chance(0.4)) return random.pick(cluster.hosts);
  const auto pool = cluster.pool();
  return *random.pick(pool);
}

Task<> wait_until_mid_operation(Cluster& cluster, Node& node) {
  Random& random = cluster.world.random();
  for (uint64_t outputs = random.spread(1, 32); outputs > 0; --outputs) {
    co_await node.next_output(50ms);
  }
  if (random.chance(0.5)) co_await cluster.world.loop.sleep(random.spread(1us, 1ms));
}

Future<> random_pause(Cluster& cluster) {
  Random& random = cluster.world.random();
  if (random.chance(0.01)) return cluster.world.loop.sleep(random.spread(8s, 15s));
  return cluster.world.loop.sleep(random.chance(0.5) ? random.spread(1ms, 300ms)
                                                     : random.spread(300ms, 3s));
}

Task<bool> wait_until(Cluster& cluster, std::function<bool()> holds, Duration limit) {
  for (const Time end = cluster.world.now() + limit; !holds();) {
    if (cluster.world.now() >= end) co_return false;
    co_await cluster.world.loop.sleep(5ms);
  }
  co_return true;
}

Task<> crash_node(Cluster& cluster) { return crash_and_restart(cluster, any_node(cluster)); }

// All but the first fall in a recovery.
Task<> crash_node_again_and_again(Cluster& cluster) {
  Node& node = any_node(cluster);
  for (int i = 0; i < 3; ++i) co_await crash_and_restart(cluster, node);
}

Task<> crash_every_node(Cluster& cluster) {
  co_await wait_until_mid_operation(cluster, any_node(cluster));
  const bool loses_power = cluster.world.random().chance(0.7);
  for (Node* node : cluster.nodes()) crash(*node, loses_power);
  for (auto down = cluster.nodes(); !down.empty();) {
    co_await cluster.world.loop.sleep(cluster.world.random().spread(100us, 500ms));
    Node* node = cluster.world.random().pick(down);
    node->start();
    std::erase(down, node);
  }
}

Task<> pause_node(Cluster& cluster) {
  Node& node = any_node(cluster);
  co_await wait_until_mid_operation(cluster, node);
  spdlog::debug("fault: {} is paused", node.name());
  node.computer().process.pause();
  co_await random_pause(cluster);
  spdlog::debug("{} is resumed", node.name());
  node.computer().process.resume();
}

Task<> slow_node(Cluster& cluster) {
  Random& random = cluster.world.random();
  Node& node = any_node(cluster);
  Computer& computer = node.computer();
  Duration& delay = *random.one_of({&computer.disk.read_latency, &computer.disk.write_latency,
                                    &computer.port.extra_latency, &computer.process.callback_cost});
  const Duration extra =
      random.spread(100us, &delay == &computer.process.callback_cost ? 2ms : 200ms);
  spdlog::debug("fault: {} is slowed by {} us", node.name(), extra / 1us);
  delay += extra;
  co_await random_pause(cluster);
  delay -= extra;
}

Task<> jump_clock(Cluster& cluster) {
  Node& node = any_node(cluster);
  co_await wait_until_mid_operation(cluster, node);
  const Duration jump = cluster.world.random().spread(100ms, 100h);
  spdlog::debug("fault: the clock of {} jumps by {} s", node.name(), seconds(jump));
  node.computer().process.jump_clock(jump);
}

// The successor has a copy of the disk as it is, so nothing may be lost. The old daemon wakes once
// the successor serves, or already while that outlasts its lease, often where it cannot hear of it.
static Task<> start_duplicate(Cluster& cluster, bool reaches_only_minority) {
  World& world = cluster.world;
  Host& host = world.random().pick(cluster.hosts);
  co_await wait_until_mid_operation(cluster, host);
  if (!host.serving() || host.has_unanswered_orders()) co_return;
  spdlog::debug("fault: {} is paused, and started anew on a copy of its disk", host.name());
  Computer& old = host.leave_duplicate();
  old.etcd.cut_off = reaches_only_minority || world.random().chance(0.5);
  std::vector<PoolServer*> fenced = cluster.pool();
  const uint64_t minority = (fenced.size() - 1) / 2;
  std::vector<std::pair<const Port*, const Port*>> cuts;
  for (uint64_t i = reaches_only_minority ? minority : world.random().below(minority + 1); i > 0;
       --i) {
    PoolServer* unfenced = world.random().pick(fenced);
    std::erase(fenced, unfenced);
    cuts.emplace_back(&host.computer().port, &unfenced->computer().port);
  }
  if (reaches_only_minority) {
    // The minority is cut off too, or it would pass on the others' refusals.
    std::vector<const Port*> old_side = {&old.port};
    for (const auto& [successor, unfenced] : cuts) old_side.push_back(unfenced);
    for (const Port* from : old_side) {
      for (PoolServer* server : fenced) cuts.emplace_back(from, &server->computer().port);
    }
  }
  for (const auto& [from, to] : cuts) world.fabric.cut(*from, *to);
  host.start();

  for (int i = 0; i < 300 && !host.serving() && !host.outlasts_a_lease(); ++i)
    co_await world.loop.sleep(10ms);
  if (world.random().chance(0.5)) {
    for (int i = 0; i < 3400 && host.outlasts_a_lease(); ++i) co_await world.loop.sleep(10ms);
    if (host.serving()) co_await random_pause(cluster);
  }
  if (host.serving() || host.outlasts_a_lease()) {
    rare_path<"sim: a duplicated daemon wakes">();
    spdlog::debug("the old {} is resumed", host.name());
    old.process.resume();
    co_await (reaches_only_minority ? world.loop.sleep(4s) : random_pause(cluster));
  }
  old.kill();
  for (const auto& [from, to] : cuts) world.fabric.mend(*from, *to);
}

Task<> duplicate_host(Cluster& cluster) {
  return start_duplicate(cluster, cluster.world.random().chance(0.3));
}

// A restored etcd cannot tell which of two daemons came later, and may let the first write the
// node's record after the second has. Only then may the second stop, and only once.
static void excuse_a_stop_if_overwritten(PoolServer& server, Computer& first) {
  const std::string record = "disks/" + server.name();
  const auto second_has_written = std::make_shared<bool>(false);
  server.computer().etcd.on_change = [=](const std::string& key) {
    *second_has_written |= key == record;
  };
  first.etcd.on_change = [=, &server](const std::string& key) {
    if (key != record || !std::exchange(*second_has_written, false)) return;
    rare_path<"sim: a pool node's first daemon overwrites the second's record">();
    server.disk_was_swapped = true;
  };
}

// An operator takes a pool node for dead, and starts it on another machine, with an empty disk or a
// copy. The first daemon runs on for a while, often where etcd cannot tell it.
Task<> duplicate_pool_node(Cluster& cluster) {
  Random& random = cluster.world.random();
  const auto pool = cluster.pool();
  PoolServer& server = *random.pick(pool);
  co_await wait_until_mid_operation(cluster, server);
  const bool copies_disk = random.chance(0.3) && !server.has_bad_sector;
  const Image disk = copies_disk ? server.computer().disk.durable() : Image();
  if (!server.serving() || server.retired() || server.duplicate ||
      !may_go_back(cluster, server, disk))
    co_return;
  spdlog::debug("fault: {} is started on another machine, and its first daemon runs on",
                server.name());
  rare_path<"sim: a pool node has a second daemon">();
  Computer& old = server.computer();
  old.etcd.cut_off = random.chance(0.7);
  server.leave_duplicate();
  if (copies_disk) {
    server.computer().disk.restore(disk);
    cluster.note_old_disk(server);
  }
  cluster.note_lost_disk(server);
  if (cluster.etcd_may_go_back) excuse_a_stop_if_overwritten(server, old);
  server.start();
  co_await cluster.world.loop.sleep(random.spread(10ms, 6s));
  spdlog::debug("the first daemon of {} is stopped", server.name());
  cluster.note_lost_disk(server);
  server.end_duplicate();
}

Task<> duplicate_host_beside_a_minority(Cluster& cluster) { return start_duplicate(cluster, true); }

}  // namespace tierswap::sim
