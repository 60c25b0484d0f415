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

// Fuller than the 85% up to which everything must work.
bool has_full_pool_node(Cluster& cluster);

// What is still stored, once there are no VMs. Empty if nothing is.
std::string garbage(Cluster& cluster);

}  // namespace tierswap::sim
