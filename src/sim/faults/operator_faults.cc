#include "sim/faults/faults.h"
#include "sim/violation.h"

namespace tierswap::sim {

Task<> replace_vm(Cluster& cluster) {
  Random& random = cluster.world.random();
  Host& host = random.pick(cluster.hosts);
  if (!host.tenants.empty() && random.chance(0.7))
    host.order_removal(random.pick(host.tenants).first);
  co_await a_while(cluster);
  if (cluster.pool_servers.size() > cluster.plan.pool_nodes) co_return;  // One may be leaving.
  cluster.order_vm(host, random.spread(64, 512), Duty::fill);
}

// Mostly to about what the VM has stored, where the change races the guest's writes.
Task<> change_quota(Cluster& cluster) {
  Random& random = cluster.world.random();
  Host& host = random.pick(cluster.hosts);
  if (host.tenants.empty()) co_return;
  if (cluster.pool_servers.size() > cluster.plan.pool_nodes) co_return;  // One may be leaving.
  auto& [name, tenant] = random.pick(host.tenants);
  const uint64_t size = tenant.model.pages.size();
  const uint64_t used = std::ranges::count_if(tenant.model.pages, &PageModel::is_surely_stored);
  const uint64_t wanted = random.chance(0.7) ? used + random.below(8) : random.between(used, size);
  host.order_quota(name, std::clamp<uint64_t>(wanted, 1, size));
}

Task<> change_resident_limit(Cluster& cluster) {
  Random& random = cluster.world.random();
  const auto tenants = cluster.tenants();
  if (tenants.empty()) co_return;
  Tenant& tenant = *random.pick(tenants);
  const uint64_t size = tenant.model.pages.size();
  tenant.set_resident_limit(random.between(size / 16, size / 2));
}

Task<> replace_guest(Cluster& cluster) {
  const auto tenants = cluster.tenants();
  if (!tenants.empty()) cluster.world.random().pick(tenants)->replace_guest();
  co_return;
}

// A new node joins, and mostly an old one is then told to drain. Once it has left, it is destroyed.
Task<> replace_pool_node(Cluster& cluster) {
  Random& random = cluster.world.random();
  if (cluster.pool_servers.size() > cluster.plan.pool_nodes) co_return;
  if (std::ranges::any_of(cluster.hosts, &Host::has_orders)) co_return;
  PoolServer& leaver = random.pick(cluster.pool_servers);
  spdlog::debug("fault: a pool node joins");
  cluster.add_pool_node().start();
  if (random.chance(0.2)) co_return;
  co_await a_while(cluster);

  spdlog::debug("fault: {} is told to drain", leaver.name());
  leaver.draining = true;
  pb::PoolMember member;
  member.set_id(std::to_underlying(leaver.options().id));
  member.set_address(leaver.options().advertise);
  member.set_state(pb::PoolMember::DRAINING);
  while (!co_await cluster.registry.put_pool_member(member)) {
  }
}

}  // namespace tierswap::sim
