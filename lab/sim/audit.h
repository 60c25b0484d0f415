// The promises that are about amounts rather than answers.
#pragma once

#include "sim/cluster.h"

namespace tierswap::sim {

// These hold at every instant: no tier beyond its size, no grant beyond capacity, no VM beyond
// quota.
void audit_bounds(Cluster& cluster);

// What keeps the cluster from being healed: all nodes serving, and every segment on two of them.
// Empty if nothing does.
std::string ailment(Cluster& cluster);

// Every node that is to stay is fuller than the 85% up to which everything must work. All must
// be serving.
bool pool_is_full(Cluster& cluster);
// Nothing ails the cluster but a drain or second copies, for which the pool is too full.
bool lacks_only_room(Cluster& cluster);

// What is still stored, once there are no VMs. Empty if nothing is.
std::string garbage(Cluster& cluster);

}  // namespace tierswap::sim
