// Checks on a simulated cluster as a whole: the limits that must always hold, and whether it has
// recovered from its faults. CheckedSpace checks the individual answers.
#pragma once

#include "sim/cluster.h"

namespace tierswap::sim {

// Ends the simulation if a tier exceeds its size, a node's grants exceed its capacity, or a VM
// exceeds its quota. These limits must hold at every instant.
void audit_bounds(Cluster& cluster);

// Describes the first reason why the cluster is not healthy, or returns an empty string. It is
// healthy when all nodes serve and every segment is on two of them.
std::string health_problem(Cluster& cluster);

// Every node that is to stay is fuller than the 85% up to which everything must work. All must
// be serving.
bool pool_is_full(Cluster& cluster);
// Whether the only problem is a drain or a repair that cannot finish because the pool is full.
bool lacks_only_room(Cluster& cluster);

// Describes data that is still stored after all VMs were removed, or returns an empty string.
std::string leftover_data(Cluster& cluster);

}  // namespace tierswap::sim
