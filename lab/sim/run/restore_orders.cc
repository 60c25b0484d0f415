#include "sim/run/restore_orders.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "sim/faults/faults.h"

namespace tierswap::sim {
namespace {

void decide_on_disk(Cluster& cluster, Host& host) {
  if (!host.disk_went_back || host.waiting_for().ends_with("other last writes")) {
    rare_path<"sim: an operator trusts a disk after a restore">();
    std::ignore = host.shard().override_start(pb::TRUST_DISK);
    return;
  }
  rare_path<"sim: an operator empties a disk that may be old">();
  wipe(cluster, host);
  host.start();
}

CausesForOrders causes_for(const Cluster& cluster, const Host& host) {
  const Etcd& etcd = cluster.world.etcd;
  const size_t lost = cluster.pool_nodes_lost_since_healing();
  const bool may_predate_roll_call = host.disk_went_back;  // Of an earlier restore.
  return {.etcd_was_restored = cluster.was_etcd_restored_since_healing() ||
                               (may_predate_roll_call && etcd.restores > 0),
          .etcd_may_be_old = etcd.is_external || cluster.had_etcd_a_cold_start_since_healing(),
          .two_pool_nodes_were_lost = lost >= 2,
          .catalog_may_be_lost = lost + cluster.etcd_may_go_back >= 3,
          .another_copy_has_run =
              host.may_have_unrecorded_first_change && !host.earlier_copy_that_ran()};
}

// Bug N1881: any bad block in a record log makes its node a lost witness. This goes with the fix.
bool waits_over_a_damaged_record_log(Cluster& cluster, const std::string& awaited) {
  const size_t damaged = std::ranges::count_if(cluster.pool(), [](const PoolServer* server) {
    return server->has_damaged_record_log && !server->lost_data && !server->draining;
  });
  const bool explains =
      damaged > 0 && may_need_order({.two_pool_nodes_were_lost =
                                         cluster.pool_nodes_lost_since_healing() + damaged >= 2},
                                    awaited);
  if (explains) spdlog::debug("bug N1881: a damaged record log costs an order");
  return explains;
}

}  // namespace

bool may_need_order(const CausesForOrders& causes, const std::string& awaited) {
  if (!awaited.starts_with("an operator")) return false;
  if (awaited.ends_with("other last writes")) return causes.another_copy_has_run;
  if (awaited.contains("could confirm its disk") || awaited.contains("two of its witnesses"))
    return causes.two_pool_nodes_were_lost;
  if (awaited.contains("lost with the disks")) return causes.catalog_may_be_lost;
  if (awaited.contains("only etcd shows")) return causes.etcd_may_be_old;
  return awaited.contains("etcd was restored") && causes.etcd_was_restored;
}

void give_orders_after_restore(Cluster& cluster) {
  for (Host& host : cluster.hosts) {
    const std::string awaited = host.waiting_for();
    if (!may_need_order(causes_for(cluster, host), awaited) &&
        !waits_over_a_damaged_record_log(cluster, awaited))
      continue;
    spdlog::debug("an operator decides for {}, which waits for {}", host.name(), awaited);
    if (host.remedy() == pb::TRUST_DISK) {
      decide_on_disk(cluster, host);
    } else if (host.remedy() == pb::TRUST_CATALOG || awaited.ends_with("trust-catalog is safe")) {
      rare_path<"sim: an operator trusts a catalog as the host advises">();
      const bool may_be_old = cluster.pool_may_have_lost_pages() && !awaited.ends_with("is safe");
      std::ignore = may_be_old ? host.accept_losses(pb::TRUST_CATALOG)
                               : host.shard().override_start(pb::TRUST_CATALOG);
    } else if (cluster.pool_may_have_lost_pages() || host.may_lack_drops) {
      std::ignore = host.discard_pages();
    } else {
      rare_path<"sim: an operator trusts a catalog after a restore">();
      std::ignore = host.shard().override_start(pb::TRUST_CATALOG);
    }
  }
}

}  // namespace tierswap::sim
