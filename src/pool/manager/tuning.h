// The tuning constants of a pool node's start and drain.
#pragma once

#include "base/units.h"
#include "io/retry.h"

namespace tierswap::tuning {

// Between attempts to reach etcd, for a node that cannot go on without it.
constexpr RetryPolicy kPoolNodeRegistryRetry{.delay = 200ms};
// How often a draining node checks whether it can leave. It must be empty at two checks in a row,
// which gives its former partners time to find the new copies.
constexpr Duration kDrainCheckInterval = 1s;
// How long an emptied node waits for hosts to choose other witnesses. One that runs needs seconds.
constexpr Duration kDrainWitnessWait = 15s;
// For so long after a start, `status` does not blame the network if the node and a peer have not
// heard each other. They dial again within seconds, but a new member must be read from etcd first.
constexpr Duration kPeerLinkGrace = 30s;

// Hashing a shorter put takes little longer than waking a worker for it.
constexpr uint64_t kMinOffloadedPutBytes = 32 * kKiB;

}  // namespace tierswap::tuning
