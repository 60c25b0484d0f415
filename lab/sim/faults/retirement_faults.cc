// An operator retires a host or a pool node with --force, rightly or wrongly taking it for dead.
#include "admin/removal.h"
#include "base/rare_path.h"
#include "sim/faults/faults.h"
#include "sim/violation.h"

namespace tierswap::sim {
namespace {

using Command = Task<Result<Removal::Report>> (Removal::*)(RemovalOrder);

Task<> run_command(Cluster& cluster, Command command, uint32_t id, std::optional<bool>& succeeded) {
  Removal removal(cluster.admin.process, cluster.admin.port, cluster.admin.etcd);
  const auto report = co_await (removal.*command)({.id = id, .force = true, .is_listed = true});
  spdlog::debug("the removal ends: {}", report ? "done" : report.error().message);
  succeeded = report.has_value();
}

// The operator sometimes interrupts the command.
Task<bool> try_command(Cluster& cluster, Command command, uint32_t id) {
  World& world = cluster.world;
  const Time interrupt_at =
      world.random().chance(0.3) ? world.now() + world.random().spread(1ms, 3s) : kNever;
  std::optional<bool> succeeded;
  Scope running;
  running.spawn(run_command(cluster, command, id, succeeded));
  while (!succeeded && world.now() < interrupt_at) co_await world.loop.sleep(5ms);
  if (!succeeded) rare_path<"sim: a removal is interrupted">();
  co_return succeeded.value_or(false);
}

// The node has died, hangs, is cut off from the operator and etcd, or is in fact well.
void make_unavailable(Cluster& cluster, Node& node) {
  Computer& computer = node.computer();
  switch (cluster.world.random().below(4)) {
    case 0:
      return node.lose_power();
    case 1:
      return computer.process.pause();
    case 2:
      computer.etcd.cut_off = true;
      return cluster.world.fabric.cut(cluster.admin.port, computer.port);
    default:
      return;
  }
}

Task<> reappear(Cluster& cluster, Node& node) {
  node.computer().process.resume();
  co_await random_pause(cluster);
  node.computer().etcd.cut_off = false;
}

}  // namespace

Task<> order_host_removal(Cluster& cluster, uint32_t host) {
  while (!co_await try_command(cluster, &Removal::remove_host, host)) {
  }
}

// A new host takes its place, and is asked for VMs of the same names.
Task<> retire_host(Cluster& cluster) {
  Host& chosen = cluster.world.random().pick(cluster.hosts);
  co_await wait_until_mid_operation(cluster, chosen);
  if (!cluster.retired_hosts.empty()) co_return;
  spdlog::debug("fault: {} is retired", chosen.name());

  Host& successor = cluster.replace_host(chosen);
  std::vector<std::pair<pb::VmSpec, GuestBehavior>> vms;
  for (const auto& [name, tenant] : chosen.tenants) {
    pb::VmSpec spec = tenant.model.spec;
    spec.set_quota_bytes(tenant.model.min_quota * kPageSize);  // Its guest may not fit the first.
    vms.emplace_back(spec, tenant.behavior);
  }
  make_unavailable(cluster, chosen);
  successor.start();
  co_await order_host_removal(cluster, chosen.id());
  for (auto& [spec, behavior] : vms) {
    behavior.activity = Activity::fill;
    spec.clear_is_memory();
    if (!cluster.drain_is_coming) successor.order_vm(spec, behavior);
  }
  co_await reappear(cluster, chosen);
}

// A new node joins first, so that the pool keeps its size. To the model this is the loss of a disk.
Task<> retire_pool_node(Cluster& cluster) {
  PoolServer& victim = cluster.world.random().pick(cluster.pool_servers);
  co_await wait_until_mid_operation(cluster, victim);
  if (std::ranges::any_of(cluster.hosts, &Host::has_unanswered_orders)) co_return;
  if (!leaves_evidence(cluster, victim)) co_return;
  if (std::exchange(cluster.pool_has_changed, true)) co_return;
  spdlog::debug("fault: {} is retired", victim.name());
  cluster.drain_is_coming = true;
  cluster.add_pool_node().start();
  victim.expect_retirement();
  cluster.note_lost_disk(victim);
  make_unavailable(cluster, victim);

  const uint32_t id = std::to_underlying(victim.options().id);
  for (int tries = 1; !co_await try_command(cluster, &Removal::remove_pool_node, id); ++tries) {
    if (tries >= 3) victim.kill();  // The command refuses a running node that has an only copy.
    co_await cluster.world.loop.sleep(300ms);
  }
  cluster.drain_is_coming = false;
  co_await reappear(cluster, victim);
}

// Its loss has been reported to the model already.
Task<> replace_dead_pool_node(Cluster& cluster, PoolServer& dead) {
  spdlog::debug("fault: the dead {} is retired", dead.name());
  cluster.add_pool_node().start();
  dead.expect_retirement();
  const uint32_t id = std::to_underlying(dead.options().id);
  while (!co_await try_command(cluster, &Removal::remove_pool_node, id)) {
    co_await cluster.world.loop.sleep(300ms);
  }
}

static Task<> remove_again(Cluster& cluster, PoolServer& server) {
  spdlog::debug("the operator removes {} again", server.name());
  const uint32_t id = std::to_underlying(server.options().id);
  for (int tries = 0; tries < 3; ++tries) {
    if (co_await try_command(cluster, &Removal::remove_pool_node, id)) co_return;
  }
  server.kill();  // The command refuses a running node that has an only copy.
  std::optional<bool> succeeded;
  co_await run_command(cluster, &Removal::remove_pool_node, id, succeeded);
}

// As the runbook says to do after a restore of etcd.
Task<> repeat_pool_removals(Cluster& cluster) {
  for (PoolServer& server : cluster.pool_servers) {
    if (server.retired_by_force()) co_await remove_again(cluster, server);
  }
}

// An abandoned history can show a start of a drained node that its departure does not name. Nobody
// can tell that from a start after the drain (N910).
static Task<bool> seems_to_have_run_since(Cluster& cluster, const PoolServer& gone) {
  if (cluster.world.etcd.revivals == 0) co_return false;
  const PoolNodeId id = gone.options().id;
  const auto members = co_await cluster.registry.pool_members();
  const auto record = co_await cluster.registry.disk(gone.name());
  if (!members || !record) co_return false;
  const auto member = std::ranges::find(*members, std::to_underlying(id), &pb::PoolMember::id);
  if (member == members->end() || member->state() == pb::PoolMember::LEFT) co_return false;
  std::vector<pb::SignedIncarnation> departures;
  for (const PoolServer* server : cluster.pool()) {
    if (!server->serving()) continue;
    const pb::PoolNodeStatus status = server->status();
    std::ranges::copy(status.seen_departures(), std::back_inserter(departures));
  }
  co_return may_have_run_since(*record, id, departures);
}

// Whether neither etcd nor any pool node remembers that a node has drained, and all wait for it.
static Task<bool> is_drain_forgotten_by_all(Cluster& cluster, const PoolServer& gone) {
  const uint32_t id = std::to_underlying(gone.options().id);
  const auto members = co_await cluster.registry.pool_members();
  const auto shows_drain = [id](const pb::PoolMember& member) {
    return member.id() == id && member.state() == pb::PoolMember::LEFT;
  };
  const auto counts_on_it = [id](const PoolServer* server) {
    return server->serving() && std::ranges::count(server->status().peers(), id) > 0;
  };
  if (!members || std::ranges::any_of(*members, shows_drain)) co_return false;
  const auto remembers = [id](const PoolServer* server) {
    return !server->serving() || std::ranges::count(server->status().seen_drained(), id) > 0;
  };
  // A node that has lost its disk may never have heard of it.
  co_return std::ranges::all_of(cluster.pool(), counts_on_it) ||
      (std::ranges::any_of(cluster.pool(), counts_on_it) &&
       std::ranges::none_of(cluster.pool(), remembers));
}

// What is open of N743: one node does not outvote etcd about a drained node that is gone.
Task<> remove_nodes_that_one_saw_drain(Cluster& cluster) {
  for (PoolServer& gone : cluster.pool_servers) {
    const auto remembers = [id = std::to_underlying(gone.options().id)](const PoolServer* server) {
      return server->serving() && std::ranges::count(server->status().seen_drained(), id) > 0;
    };
    if (!gone.retired() || gone.retired_by_force()) continue;
    if (co_await seems_to_have_run_since(cluster, gone) ||
        co_await is_drain_forgotten_by_all(cluster, gone)) {
      cluster.note_lost_disk(gone);  // The command takes it for one.
      co_await remove_again(cluster, gone);
    } else if (std::ranges::count_if(cluster.pool(), remembers) == 1) {
      rare_path<"sim: an operator removes a node whose drain only one remembers">();
      co_await remove_again(cluster, gone);
    }
  }
}

// As after a `pool add` for a machine that never arrived. The command may refuse.
Task<> retire_unstarted_pool_node(Cluster& cluster) {
  constexpr uint32_t kUnusedId = 99;
  spdlog::debug("fault: a pool node that never started is retired");
  co_await try_command(cluster, &Removal::remove_pool_node, kUnusedId);
}

// With its disk, and often where only the pool nodes can tell it.
Task<> restart_retired_node(Cluster& cluster) {
  const std::vector<Node*> nodes = cluster.retired_by_force();
  if (nodes.empty()) co_return;
  Node& node = *cluster.world.random().pick(nodes);
  spdlog::debug("fault: the retired {} is started", node.name());
  node.computer().etcd.cut_off = cluster.world.random().chance(0.5);
  node.start();
  co_await reappear(cluster, node);
}

}  // namespace tierswap::sim
