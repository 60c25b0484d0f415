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

// If the faults cannot have caused the wait, nobody helps the host, and the run fails.
bool may_need_order(Cluster& cluster, const Host& host, const std::string& awaited) {
  if (awaited.ends_with("other last writes"))
    return host.may_have_unrecorded_first_change && !host.earlier_copy_that_ran();
  if (awaited.contains("could confirm its disk") || awaited.contains("two of its witnesses"))
    return cluster.pool_nodes_lost_since_healing() >= 2;
  if (awaited.contains("lost with the disks"))
    return cluster.pool_nodes_lost_since_healing() + cluster.etcd_may_go_back >= 3;
  if (awaited.contains("only etcd shows"))
    return cluster.world.etcd.is_external || cluster.world.etcd.cold_starts > 0;
  return awaited.contains("etcd was restored");
}

}  // namespace

void give_orders_after_restore(Cluster& cluster) {
  for (Host& host : cluster.hosts) {
    const std::string awaited = host.waiting_for();
    if (!awaited.starts_with("an operator") || !may_need_order(cluster, host, awaited)) continue;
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
