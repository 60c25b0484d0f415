#include "sim/run/restore_orders.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "sim/faults/faults.h"

namespace tierswap::sim {
namespace {

void decide_on_disk(Cluster& cluster, Host& host) {
  if (!host.disk_went_back) {
    rare_path<"sim: an operator trusts a disk after a restore">();
    std::ignore = host.shard().override_start(pb::TRUST_DISK);
    return;
  }
  rare_path<"sim: an operator empties a disk that may be old">();
  wipe(cluster, host);
  host.start();
}

}  // namespace

void give_orders_after_restore(Cluster& cluster) {
  for (Host& host : cluster.hosts) {
    const std::string awaited = host.waiting_for();
    if (!awaited.starts_with("an operator") || !awaited.contains("etcd was restored")) continue;
    spdlog::debug("an operator decides for {}, which waits for {}", host.name(), awaited);
    if (host.remedy() == pb::TRUST_DISK) {
      decide_on_disk(cluster, host);
    } else if (cluster.pool_may_have_lost_pages() || host.may_lack_refusals) {
      std::ignore = host.discard_pages();
    } else {
      rare_path<"sim: an operator trusts a catalog after a restore">();
      std::ignore = host.shard().override_start(pb::TRUST_CATALOG);
    }
  }
}

}  // namespace tierswap::sim
