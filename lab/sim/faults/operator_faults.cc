#include "base/rare_path.h"
#include "format/serial.h"
#include "registry/record_json.h"
#include "sim/faults/faults.h"
#include "sim/violation.h"

namespace tierswap::sim {
namespace {

void add_pool_node(Cluster& cluster) {
  spdlog::debug("fault: a pool node joins");
  cluster.add_pool_node().start();
}

}  // namespace

Task<> order_drain(Cluster& cluster, PoolServer& leaver) {
  spdlog::debug("fault: {} is told to drain", leaver.name());
  leaver.draining = true;
  pb::PoolMember member;
  member.set_id(std::to_underlying(leaver.options().id));
  member.set_address(leaver.options().advertise);
  while (!co_await cluster.registry.put_draining(member)) {
  }
}

Task<> replace_vm(Cluster& cluster) {
  Random& random = cluster.world.random();
  Host& host = random.pick(cluster.hosts);
  if (!host.tenants.empty() && random.chance(0.7))
    host.order_removal(random.pick(host.tenants).first);
  co_await random_pause(cluster);
  if (cluster.drain_is_coming) co_return;
  cluster.order_vm(host, random.spread(64, 512), Activity::fill);
}

// The name is taken again as soon as the old VM has gone, while etcd may still apply late changes
// to its record. The new VM's model holds only zeros, so any page that it inherits is wrong data.
Task<> reuse_name(Cluster& cluster) {
  World& world = cluster.world;
  Host& former = world.random().pick(cluster.hosts);
  if (former.tenants.empty()) co_return;
  const std::string name = world.random().pick(former.tenants).first;
  if (former.is_removing(name)) co_return;
  former.order_removal(name);
  for (const Time end = world.now() + 5s; former.is_removing(name);) {
    if (world.now() > end) co_return;
    co_await world.loop.sleep(10ms);
  }
  if (cluster.drain_is_coming) co_return;
  Host& next = world.random().pick(cluster.hosts);
  spdlog::debug("fault: the name {} is used again, on {}", name, next.name());
  &next == &former ? rare_path<"sim: a name is reused on its host">()
                   : rare_path<"sim: a name is reused on another host">();
  cluster.order_vm(next, world.random().spread(64, 512), Activity::fill, name);
}

// Mostly to about what the VM has stored, where the change races the guest's writes.
Task<> change_quota(Cluster& cluster) {
  Random& random = cluster.world.random();
  Host& host = random.pick(cluster.hosts);
  if (host.tenants.empty() || cluster.drain_is_coming) co_return;
  auto& [name, tenant] = random.pick(host.tenants);
  const uint64_t size = tenant.model.pages.size();
  const uint64_t used = std::ranges::count_if(tenant.model.pages, &VmModel::Page::is_surely_stored);
  const uint64_t wanted = random.chance(0.7) ? used + random.below(8) : random.between(used, size);
  host.order_quota(name, std::clamp<uint64_t>(wanted, 1, size));
}

Task<> change_resident_limit(Cluster& cluster) {
  Random& random = cluster.world.random();
  const auto tenants = cluster.tenants();
  if (tenants.empty()) co_return;
  Tenant& tenant = *random.pick(tenants);
  const uint64_t size = tenant.model.pages.size();
  ResidentLimits limits{.entitlement = static_cast<uint32_t>(random.between(size / 16, size / 2))};
  if (random.chance(0.3)) limits.minimum = random.below(limits.entitlement + 1);
  if (random.chance(0.3)) limits.maximum = random.between(limits.entitlement, size);
  if (random.chance(0.3)) limits.weight = random.one_of({0.1F, 10.0F});
  tenant.set_limits(limits);
}

Task<> change_memory_cap(Cluster& cluster) {
  Random& random = cluster.world.random();
  Host& host = random.pick(cluster.hosts);
  if (cluster.plan.sharing == Sharing::machine && random.chance(0.7)) {
    // The machine's other programs grow or shrink. At worst they leave no room for entitlements.
    const int64_t least = MachineMemory().room_for_loans() - MachineMemory().room();
    host.lendable_pages = random.spread(16, 4096) + (random.chance(0.2) ? least : 0);
    spdlog::debug("fault: {}'s machine can lend {} pages", host.name(), host.lendable_pages);
    co_return;
  }
  host.set_memory_cap(random.chance(0.3) ? 0 : random.spread(64 * kKiB, 2 * kMiB));
  co_return;
}

Task<> replace_guest(Cluster& cluster) {
  const auto tenants = cluster.tenants();
  if (!tenants.empty()) cluster.world.random().pick(tenants)->replace_guest();
  co_return;
}

// A new node joins, and mostly an old one is told to drain, before that or after. Once it has left,
// it is destroyed.
Task<> replace_pool_node(Cluster& cluster) {
  Random& random = cluster.world.random();
  if (std::exchange(cluster.pool_has_changed, true)) co_return;
  PoolServer& leaver = random.pick(cluster.pool_servers);
  if (random.chance(0.2)) co_return add_pool_node(cluster);

  if (random.chance(0.5) || std::ranges::any_of(cluster.hosts, &Host::has_unanswered_orders)) {
    co_await order_drain(cluster, leaver);
    co_await random_pause(cluster);
    co_return add_pool_node(cluster);
  }
  cluster.drain_is_coming = true;
  add_pool_node(cluster);
  co_await random_pause(cluster);
  // A host that overbooks may have spread into the larger pool by now.
  leaver.drained_by_force = !cluster.reservations_fit(cluster.pool().size() - 1);
  co_await order_drain(cluster, leaver);
  cluster.drain_is_coming = false;
}

// The operator repeats an order to drain, since nobody may have heard it.
static Task<> restore_etcd_now(Cluster& cluster) {
  spdlog::debug("fault: etcd goes back in time");
  rare_path<"sim: etcd goes back in time">();
  // That may have issued incarnations which no disk has used. A node stops once, and loses nothing.
  if (cluster.world.etcd.go_back()) {
    rare_path<"sim: etcd returns to an abandoned future">();
    for (Node* node : cluster.nodes()) node->disk_was_swapped = true;
  }
  for (PoolServer* server : cluster.pool()) {
    if (server->draining) co_await order_drain(cluster, *server);
  }
  // As the runbook says, since the backup may hold the records of that host's VMs.
  if (!cluster.retired_hosts.empty()) {
    co_await order_host_removal(cluster, cluster.retired_hosts.front().id());
  }
}

Task<> restore_etcd(Cluster& cluster) {
  co_await wait_until_mid_operation(cluster, any_node(cluster));
  co_await restore_etcd_now(cluster);
}

// While a host cannot reach the pool, etcd alone records its drops.
bool only_etcd_knows_drops(Cluster& cluster, const Host& host) {
  const auto record = cluster.world.etcd.keys.find("disks/" + host.name());
  if (record == cluster.world.etcd.keys.end()) return false;
  pb::LedgerRoot root;
  root.ParseFromString(from_json<pb::DiskRecord>(record->first, record->second)->ledger_root());
  const auto knows_drops = [&](PoolServer* server) {
    const Disk& disk = server->computer().disk;
    const auto state = state_on(disk.as_it_reads(), disk.size(), server->options());
    return state &&
           state->catalog_of(host.options().owner).number() > decode(root.head().catalog());
  };
  return !root.dropped_versions().empty() && std::ranges::count_if(cluster.pool(), knows_drops) < 2;
}

Task<> restore_etcd_beside_lost_disks(Cluster& cluster) {
  co_await wait_until_mid_operation(cluster, any_node(cluster));
  for (Host& host : cluster.hosts) host.may_lack_drops |= only_etcd_knows_drops(cluster, host);
  rare_path<"sim: etcd goes back beside lost disks">();
  co_await restore_etcd_now(cluster);
}

}  // namespace tierswap::sim
