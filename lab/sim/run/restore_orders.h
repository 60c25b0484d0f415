// The operator of a cluster whose etcd was restored. A host that waits for an order gets the one
// that is safe: this operator knows which disks were harmed, and never trusts those. So a stale
// page still fails the run.
#pragma once

#include "sim/cluster.h"

namespace tierswap::sim {

void give_orders_after_restore(Cluster& cluster);

}  // namespace tierswap::sim
