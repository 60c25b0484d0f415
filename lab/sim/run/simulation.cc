#include "sim/run/simulation.h"

#include "base/rare_path.h"
#include "sim/faults/faults.h"
#include "sim/faults/schedule.h"
#include "sim/health.h"
#include "sim/run/restore_orders.h"
#include "sim/violation.h"

namespace tierswap::sim {
namespace {

constexpr Duration kProgressTimeout = 60s;
constexpr Duration kLeaseWait = 34s;  // It comes on top, since an order may have to come first.
constexpr Duration kLongestPromotion = 1s;  // It may wait for etcd before its commit.
constexpr Duration kOperatorHelpsAfter = 20s;
constexpr Duration kRepairTime = 3s;
constexpr Duration kRecordsAreBackAfter = 60s;  // As the runbook says.
constexpr double kShareOfMixedRounds = 0.04;

Task<> read_from(Tenant& tenant, PageNo first, uint32_t stride) {
  for (PageNo page = first; page < tenant.model.pages.size(); page += stride) {
    std::ignore = co_await tenant.space()->swap_in(page, Need::read);
  }
}

}  // namespace

Simulation::Simulation(uint64_t seed) : world(seed), cluster(world, Plan::draw(world.random())) {
  world.fabric.latency = world.random().spread(10us, 2ms);
  world.etcd.latency = world.random().spread(200us, 20ms);
}

Simulation::Simulation(uint64_t seed, const Plan& plan) : world(seed), cluster(world, plan) {}

void Simulation::run(bool always_mixes) {
  spdlog::debug("{}", cluster.plan.describe());
  scope_.spawn(audit_loop());
  scope_.spawn(operator_loop());
  // An etcd that is external, or was upgraded, has had no era.
  world.etcd.is_external = world.random().chance(0.1);
  if (!world.etcd.is_external && world.random().chance(0.9))
    world.etcd.begin_era(EraCause::new_cluster);
  FaultSchedule faults(cluster);
  add_vms();
  for (uint32_t i = 0; i < cluster.plan.fault_rounds;) {
    for (Node* node : cluster.nodes()) node->take_snapshot();
    fill();
    note_pages_settled_in_pool();
    order(Activity::work);
    const bool restores_etcd = i + 1 < cluster.plan.fault_rounds && world.random().chance(0.2);
    const bool mixes =
        !restores_etcd && (world.random().chance(kShareOfMixedRounds) || always_mixes);
    if (mixes) {
      faults.run_with_etcd_restore_and_lost_disks();
      order(Activity::rest);
      faults.repeat_pool_removals();
    } else {
      restores_etcd ? faults.run_with_etcd_restore() : faults.run();
      order(Activity::rest);
    }
    heal();
    cluster.etcd_may_go_back = false;
    for (Host& host : cluster.hosts) host.may_lack_drops = host.move_may_be_forgotten = false;
    if (restores_etcd) world.run_for(kRecordsAreBackAfter);
    read_everything();
    if (!restores_etcd) ++i;  // Such a round loses no disk, so it does not count.
  }
  // These need a healthy cluster, and no other fault beside them.
  for (const auto isolated_fault :
       {&FaultSchedule::lose_disks_in_turn, &FaultSchedule::roll_back_into_etcd_outage,
        &FaultSchedule::duplicate_idle_host, &FaultSchedule::fail_idle_host_disk,
        &FaultSchedule::reload_onto_a_damaged_journal, &FaultSchedule::interrupt_a_catch_up,
        &FaultSchedule::announce_a_restore_late}) {
    if (!world.random().chance(0.15)) continue;
    fill();
    note_pages_settled_in_pool();
    (faults.*isolated_fault)();
    heal();
    read_everything();
  }
  fill();
  expect_fresh_counters();
  read_without_one_pool_node();
  if (world.random().chance(0.15)) {  // It comes last, since it leaves pages that cannot be read.
    heal();
    faults.damage_last_copy();
    heal();
    read_everything();
  }
  remove_vms();
}

// The VMs ask for more than local NVM holds, and often for more than they can get.
void Simulation::add_vms() {
  for (Node* node : cluster.nodes()) node->start();
  heal();
  const Plan& plan = cluster.plan;
  const uint64_t room =
      plan.host_nvm_bytes + plan.pool_nodes * plan.pool_nvm_bytes / 2 / plan.hosts;
  const uint32_t max_pages = plan.overbook * room * 0.6 / kPageSize / plan.vms_per_host;
  for (Host& host : cluster.hosts) {
    uint32_t pages = world.random().between(max_pages / 2, max_pages);
    for (; host.tenants.size() < plan.vms_per_host && pages >= 64; pages = pages * 7 / 8) {
      cluster.order_vm(host, pages, Activity::rest);
      await("add a VM", [&] { return health_problem(cluster); });
    }
  }
}

void Simulation::order(Activity activity) {
  for (Tenant* tenant : cluster.tenants()) tenant->behavior.activity = activity;
}

void Simulation::await(const char* goal, const std::function<std::string()>& obstacle) {
  spdlog::debug("waiting for the cluster to {}", goal);
  const Time start = world.now();
  Duration waited_for_leases{};
  for (std::string found; !(found = obstacle()).empty();) {
    if (world.now() > start + kProgressTimeout + std::min(waited_for_leases, kLeaseWait)) {
      cluster.log_statuses();
      violation("no progress: cannot {}: {}", goal, found);
    }
    const Duration step = 20ms + (world.now() - start) / 8;
    const auto waits = [](const Host& it) { return !it.serving() && it.outlasts_a_lease(); };
    if (std::ranges::any_of(cluster.hosts, waits)) waited_for_leases += step;
    world.run_for(step);
  }
}

void Simulation::fill() {
  order(Activity::fill);
  await("serve its guests", [&]() -> std::string {
    for (const Tenant* tenant : cluster.tenants()) {
      if (tenant->behavior.activity != Activity::rest) return tenant->model.spec.name() + " hangs";
    }
    return {};
  });
  audit_bounds(cluster);
}

// A page reaches the catalog just after it reaches the pool, so it must be seen there twice.
void Simulation::note_pages_settled_in_pool() {
  for (const bool first_look : {true, false}) {
    world.run_for(200ms);
    for (Host& host : cluster.hosts) {
      for (auto& [name, tenant] : host.tenants) {
        for (PageNo number = 0; VmModel::Page & page : tenant.model.pages) {
          const PageLocation place =
              host.shard().location_of(tenant.model.id(), tenant.model.in_vm(number++));
          const bool in_pool = place.in_pool() && !page.is_changing() &&
                               page.promoted_at < world.now() - kLongestPromotion;
          if (first_look) page.was_read = false;
          page.settled_in_pool = in_pool && (first_look || page.settled_in_pool);
          if (page.settled_in_pool) page.clear_may_be_lost();
        }
      }
    }
  }
  cluster.end_fault_free_period();
}

// A node may not know yet of what another has lost, so the cluster must look healed for a while.
void Simulation::heal() {
  Time well_since = world.now();
  Time help_at = world.now() + kOperatorHelpsAfter;
  await("heal", [&] {
    discard_unprovable_pages();
    bring_back_earlier_copies();
    const std::string found = health_problem(cluster);
    if (!found.empty()) well_since = world.now();
    if (!found.empty() && world.now() > help_at) {
      help_at += kOperatorHelpsAfter;
      if (world.etcd.restores > 0) scope_.spawn(remove_nodes_that_one_saw_drain(cluster));
      remove_vms_if_stuck();
    }
    return found.empty() && world.now() < well_since + 1500ms ? "it keeps relapsing" : found;
  });
  for (PoolServer* server : cluster.pool()) {
    if (server->draining) server->retire();
  }
  await("keep two copies", [&] { return cluster.harm.confirm_repair(); });
  cluster.begin_fault_free_period();
}

// Two problems end only when an operator removes VMs. An overbooked pool that has filled up has no
// room for second copies. And a node cannot drain while it keeps a last copy with bad blocks. Every
// page is read first, since a removed VM escapes the checks that follow.
void Simulation::remove_vms_if_stuck() {
  const auto keeps_damage = [](const PoolServer* server) {
    return server->draining && server->serving() && server->status().damaged_segments() > 0;
  };
  const auto is_idle = [](const Host& host) { return host.serving() && !host.has_orders(); };
  const bool is_exhausted = cluster.plan.overbook > 1 && lacks_only_room(cluster);
  const bool drain_is_blocked =
      cluster.pool_may_have_lost_pages() && std::ranges::any_of(cluster.pool(), keeps_damage);
  if (!(is_exhausted || drain_is_blocked) || !std::ranges::all_of(cluster.hosts, is_idle)) return;

  read_everything();
  if (is_exhausted) rare_path<"sim: VMs are removed so that an exhausted pool can heal">();
  spdlog::debug("VMs are removed, so that {}",
                drain_is_blocked ? "a drain can end" : "repairs fit");
  for (Host& host : cluster.hosts) {
    for (size_t i = 0; const auto& [name, tenant] : host.tenants) {
      if (drain_is_blocked || i++ % 4 != 3) host.order_removal(name);
    }
  }
}

// A host that cannot prove its pool pages current waits for an operator. If the faults cannot have
// caused that, nobody helps it, and the run fails.
void Simulation::discard_unprovable_pages() {
  if (!cluster.pool_may_have_lost_pages()) return;
  for (Host& host : cluster.hosts) {
    if (host.remedy() != pb::DISCARD_PAGES) continue;
    rare_path<"sim: an operator discards pages that cannot be proved current">();
    std::ignore = host.discard_pages();
  }
}

// A disk waits if its host may have served from a copy that lacks its last commits. The operator
// then brings that copy back, as the runbook says. If no such copy has run, the run fails.
void Simulation::bring_back_earlier_copies() {
  for (Host& host : cluster.hosts) {
    if (host.serving() || !host.waiting_for().ends_with("with other last writes")) continue;
    const auto copy = host.earlier_copy_that_ran();
    if (!copy) continue;
    spdlog::debug("an operator brings back the copy of {} that it waits for", host.name());
    host.kill();
    host.computer().disk.restore(copy->snapshot.image);
    cluster.note_lost_disk(host);
    host.present_copy = copy;
    host.start();
  }
}

void Simulation::read_everything() {
  constexpr uint32_t kReadersPerVm = 64;
  Scope readers;
  for (Tenant* tenant : cluster.tenants()) {
    for (PageNo first = 0; first < kReadersPerVm; ++first) {
      readers.spawn(read_from(*tenant, first, kReadersPerVm));
    }
  }
  // A host cannot call a page lost while etcd lists a node that may have it.
  Time help_at = world.etcd.restores > 0 ? world.now() + kOperatorHelpsAfter : kNever;
  await("give back every page", [&, began = world.now()] {
    for (Tenant* tenant : cluster.tenants()) {
      if (world.now() > began + kOperatorHelpsAfter && tenant->awaits_other_disk())
        tenant->replace_guest();
    }
    if (world.now() > help_at) {
      help_at = kNever;
      scope_.spawn(remove_nodes_that_one_saw_drain(cluster));
    }
    return readers.size() > 0 ? "a swap-in hangs" : "";
  });
}

// This bounds the window in which an old disk passes for the present one.
void Simulation::expect_fresh_counters() {
  std::vector<std::pair<Node*, CommitCounter>> counters;
  for (Node* node : cluster.nodes()) {
    counters.emplace_back(node, node->computer().rollback_marker.counter.value_or(CommitCounter{}));
  }
  world.run_for(1500ms);
  const auto records = world.run(cluster.registry.disks());
  for (const auto& [node, counter] : counters) {
    const pb::DiskRecord& record = records->at(node->name());
    if (CommitCounter{record.incarnation(), record.commits()} < counter) {
      violation("the registry's commit counter of {} is stale", node->name());
    }
  }
}

// Shows that there are two copies, without taking the nodes' word for it.
void Simulation::read_without_one_pool_node() {
  if (cluster.pool_may_have_lost_pages()) return;
  const auto pool = cluster.pool();
  const auto has_unrepaired_damage = std::ranges::find_if(pool, &PoolServer::has_unrepaired_damage);
  PoolServer& absent =
      has_unrepaired_damage != pool.end() ? **has_unrepaired_damage : *world.random().pick(pool);
  spdlog::debug("{} is stopped", absent.name());
  cluster.end_fault_free_period();
  absent.kill();
  read_everything();
  if (world.random().chance(0.3)) read_from_rebooted_nodes_without_etcd();
  if (pool.size() > 2 && world.random().chance(0.3)) work_without_one_pool_node();
  absent.start();
}

// A running host's swap-ins need no etcd, even if the nodes that hold its pages do to start.
void Simulation::read_from_rebooted_nodes_without_etcd() {
  spdlog::debug("etcd is down, and the running pool nodes reboot");
  world.etcd.down = true;
  std::vector<PoolServer*> rebooted = cluster.pool();
  std::erase_if(rebooted, std::not_fn(&Node::running));
  for (PoolServer* server : rebooted) {
    server->lose_power();
    server->start();
  }
  read_everything();
  world.etcd.down = false;
  await("start its pool nodes",
        [&] { return std::ranges::all_of(rebooted, &Node::serving) ? "" : "one does not serve"; });
}

// What is left of the pool must serve whoever needs it, although it cannot back every quota.
void Simulation::work_without_one_pool_node() {
  world.run_for(cluster.plan.repair_after + kRepairTime);
  cluster.begin_degraded_period();
  world.run_for(kJudgedWait);
  order(Activity::work);
  world.run_for(2 * kJudgedWait);
  order(Activity::rest);
  cluster.end_fault_free_period();
}

void Simulation::remove_vms() {
  for (Host& host : cluster.hosts) {
    for (const auto& [name, tenant] : host.tenants) host.order_removal(name);
  }
  await("reclaim its space", [&] {
    const std::string found = health_problem(cluster);
    return found.empty() ? leftover_data(cluster) : found;
  });
}

// It also acts while faults are under way.
Task<> Simulation::operator_loop() {
  for (;;) {
    co_await world.loop.sleep(world.random().spread(50ms, 3s));
    give_orders_after_restore(cluster);
  }
}

Task<> Simulation::audit_loop() {
  for (;;) {
    co_await world.loop.sleep(world.loop.jitter(300ms));
    audit_bounds(cluster);
    cluster.note_who_lacks_room();
  }
}

}  // namespace tierswap::sim
