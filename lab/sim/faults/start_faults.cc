// A second fault during a host's start. Its steps take milliseconds, and the wait for a lease
// between them 33 s, so a fault at a random time would hardly ever fall in one.
#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "sim/faults/faults.h"

namespace tierswap::sim {
namespace {

Task<bool> comes_to_wait_for_a_lease(Cluster& cluster, Host& host) {
  co_await wait_until(cluster, [&] { return host.serving() || host.outlasts_a_lease(); }, 8s);
  co_return host.outlasts_a_lease();
}

// Before the wait for a lease, early in it, or just after it.
Task<> wait_until_mid_start(Cluster& cluster, Host& host) {
  const uint64_t stage = cluster.world.random().below(3);
  if (stage > 0 && co_await comes_to_wait_for_a_lease(cluster, host) && stage > 1)
    co_await wait_until(cluster, [&] { return !host.outlasts_a_lease(); }, 34s);
  co_await wait_until_mid_operation(cluster, host);
}

Task<> work_for(Cluster& cluster, Host& host, Duration time) {
  for (auto& [name, tenant] : host.tenants) tenant.behavior.activity = Activity::work;
  co_await cluster.world.loop.sleep(time);
  for (auto& [name, tenant] : host.tenants) tenant.behavior.activity = Activity::rest;
}

}  // namespace

// It takes a start that another fault has caused, or else causes one.
Task<> disturb_a_start(Cluster& cluster) {
  Random& random = cluster.world.random();
  Host& host = random.pick(cluster.hosts);
  if (host.serving()) {
    spdlog::debug("fault: {} loses power", host.name());
    host.lose_power();
    host.start();
  }
  co_await wait_until_mid_start(cluster, host);
  if (!host.serving()) rare_path<"sim: a second fault falls in a start">();
  if (random.chance(0.2)) {
    spdlog::debug("fault: etcd has a cold start");
    co_return cluster.world.etcd.begin_era(EraCause::cold_start);
  }
  Node& victim = random.chance(0.4) ? host : any_node(cluster);
  spdlog::debug("fault: {} crashes during the start of {}", victim.name(), host.name());
  random.chance(0.5) ? victim.lose_power() : victim.kill();
  co_await random_pause(cluster);
  victim.start();
}

// The host reboots on a copy that has all of its guests' writes, but not the compaction that their
// frees have caused.
Task<> interrupt_a_catch_up(Cluster& cluster) {
  Random& random = cluster.world.random();
  Host& host = random.pick(cluster.hosts);
  Computer& computer = host.computer();
  for (auto& [name, tenant] : host.tenants) {
    if (tenant.behavior.resident_pages > 0) continue;
    for (PageNo page = 0; page + 5 <= tenant.model.pages.size(); page += 5)
      std::ignore = co_await tenant.space()->free({page, 4}, computer.process.now() + kJudgedWait);
  }
  const Image copy = computer.disk.durable();
  co_await cluster.world.loop.sleep(random.spread(3s, 30s));

  spdlog::debug("fault: {} reboots on a copy of its disk that lacks only moves", host.name());
  host.lose_power();
  computer.disk.restore(copy);
  cluster.note_lost_disk(host);
  host.start();
  co_await wait_until_mid_start(cluster, host);
  spdlog::debug("fault: {} crashes during that start", host.name());
  random.chance(0.5) ? host.lose_power() : host.kill();
  host.start();
}

// Only etcd records some writes. Then it and the host go back to before them, and the operator
// announces that restore while the host waits for its lease.
Task<> announce_a_restore_late(Cluster& cluster) {
  Etcd& etcd = cluster.world.etcd;
  if (cluster.hosts.size() > 1) co_return;  // For one that serves on, it would come too late.
  Host& host = cluster.hosts.front();
  for (PoolServer* server : cluster.pool()) server->kill();
  const Image old_disk = host.computer().disk.durable();
  const Etcd::Keys backup = etcd.keys;
  co_await work_for(cluster, host, 3s);

  spdlog::debug("fault: etcd and the disk of {} go back, and nobody says so", host.name());
  host.lose_power();
  ++host.kernel_boots;
  host.computer().disk.restore(old_disk);
  cluster.note_lost_disk(host);
  host.may_lack_drops = only_etcd_knows_drops(cluster, host);
  etcd.keys = backup;
  for (Node* node : cluster.nodes()) node->start();
  if (co_await comes_to_wait_for_a_lease(cluster, host))
    co_await cluster.world.loop.sleep(cluster.world.random().spread(100ms, 32s));
  spdlog::debug("the restore is announced");
  rare_path<"sim: a restore is announced during a start">();
  etcd.restore(etcd.keys);
}

}  // namespace tierswap::sim
