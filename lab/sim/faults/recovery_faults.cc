// Faults that take a host's disk at a moment which a random schedule would almost never hit. Each
// needs a healed cluster whose guests are at rest, and no other fault beside it.
#include "base/rare_path.h"
#include "sim/faults/faults.h"
#include "sim/violation.h"

namespace tierswap::sim {
namespace {

// The pages of swap disks that have settled in the pool. Only for a swap disk does a refusal
// promise that the page is as safe as before.
std::vector<std::pair<Tenant*, PageNo>> settled_disk_pages(Host& host) {
  std::vector<std::pair<Tenant*, PageNo>> found;
  for (auto& [name, tenant] : host.tenants) {
    if (tenant.behavior.resident_pages > 0) continue;
    for (PageNo page = 0; page < tenant.model.pages.size(); ++page) {
      if (tenant.model.pages[page].settled_in_pool) found.emplace_back(&tenant, page);
    }
  }
  return found;
}

// The replies are cut first, so that the host's latest request still arrives.
Task<> cut_off_after_a_request(Cluster& cluster, Host& host) {
  World& world = cluster.world;
  for (uint64_t sent = world.random().between(1, 3); sent > 0; --sent)
    co_await host.next_output(50ms);
  spdlog::debug("fault: {} is cut off from the pool during an overwrite", host.name());
  const Port& own = host.computer().port;
  const auto pool = cluster.pool();
  for (PoolServer* server : pool) world.fabric.cut(server->computer().port, own);
  co_await world.loop.sleep(3 * world.fabric.latency);
  for (PoolServer* server : pool) world.fabric.cut(own, server->computer().port);
}

}  // namespace

// The pool may hold a catalog that omits the page, and the host has had no way to correct it there.
Task<> lose_host_disk_after_refusal(Cluster& cluster) {
  World& world = cluster.world;
  Random& random = world.random();
  Host& host = random.pick(cluster.hosts);
  const auto candidates = settled_disk_pages(host);
  if (candidates.empty()) co_return;
  const auto [tenant, page] = random.pick(candidates);

  Scope cutting;
  cutting.spawn(cut_off_after_a_request(cluster, host));
  const Result<> written = co_await tenant->space()->swap_out(
      page, pack(contents_of(draw_content(random, 1))), world.now() + random.spread(20ms, 500ms));
  if (!written) rare_path<"sim: a host loses its disk just after it refused an overwrite">();
  co_await world.loop.sleep(random.spread(1us, 200ms));
  wipe(cluster, host);

  while (cutting.size() > 0) co_await world.loop.sleep(10ms);
  for (PoolServer* server : cluster.pool()) {
    world.fabric.mend(server->computer().port, host.computer().port);
    world.fabric.mend(host.computer().port, server->computer().port);
  }
  host.start();
}

// As when a virtual machine is restored from a snapshot that includes its memory. The rollback
// marker then confirms the old disk, and only etcd or the pool can expose it.
Task<> roll_back_host_with_its_marker(Cluster& cluster) {
  World& world = cluster.world;
  Host& host = world.random().pick(cluster.hosts);
  Computer& computer = host.computer();
  const Image image = computer.disk.durable();
  const std::optional<CommitCounter> marker = computer.rollback_marker.counter;
  for (const Activity activity : {Activity::work, Activity::rest}) {
    for (auto& [name, tenant] : host.tenants) tenant.behavior.activity = activity;
    co_await world.loop.sleep(activity == Activity::work ? 300ms : 1500ms);
  }
  spdlog::debug("fault: the disk and the rollback marker of {} go back together", host.name());
  const uint32_t boot = host.kernel_boots;
  host.lose_power();
  host.kernel_boots = boot;
  computer.disk.restore(image);
  computer.rollback_marker.counter = marker;
  cluster.note_lost_disk(host);
  host.start();
}

}  // namespace tierswap::sim
