// The operator of a cluster whose etcd was restored. A host that waits for an order gets the one
// that is safe: this operator knows which disks were harmed, and never trusts those. So a stale
// page still fails the run.
#pragma once

#include "sim/cluster.h"

namespace tierswap::sim {

// What the injected faults can have done, whatever the host says.
struct CausesForOrders {
  bool etcd_was_restored = false;
  bool etcd_may_be_old = false;  // Without saying so: it is external, or has had a cold start.
  bool two_pool_nodes_were_lost = false;
  bool catalog_may_be_lost = false;
  bool another_copy_has_run = false;  // Of the host's disk.
};

// If they cannot have caused the wait, nobody helps the host, and the run fails.
bool may_need_order(const CausesForOrders& causes, const std::string& awaited);

void give_orders_after_restore(Cluster& cluster);

}  // namespace tierswap::sim
