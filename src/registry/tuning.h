// The tuning constants of a node's use of etcd.
#pragma once

#include "base/units.h"
#include "io/retry.h"

namespace tierswap::tuning {

// A starting node asks etcd again this soon, because its guests or hosts wait meanwhile.
constexpr RetryPolicy kDiskCheckRetry{.delay = 100ms};
// Attempts at one change. If an answer is lost, the next attempt finds the change made or makes it.
constexpr int kRegistryUpdateAttempts = 3;
// Beside a busy swap disk, a host's ledger wins about half of the races for the host's record.
constexpr int kMaxLostRegistryRaces = 100;
// How often a starting node checks whether it has been retired. Nothing but its exit depends on it.
constexpr Duration kRetirementCheckInterval = 1s;
// How long a start waits for the first such check. A restart must not depend on etcd.
constexpr Duration kFirstRetirementCheckTimeout = 250ms;

// How often a node that owes a roll call tries to finish it. Each attempt reads the roster, and one
// may go on for days while a pool node is away.
constexpr Duration kRollCallInterval = 1s;

// How often a node looks whether an external etcd has gone back.
constexpr Duration kRestoreWatchInterval = 1s;

}  // namespace tierswap::tuning
