// The tuning constants of what both daemons share.
#pragma once

#include <array>

#include "base/units.h"

namespace tierswap::tuning {

// How long a start waits for the node's lock. A killed predecessor keeps it until the kernel has
// torn the process down. A longer wait delays the error when a second daemon is started by mistake.
constexpr Duration kLockWaitTimeout = 3s;
constexpr Duration kLockPollInterval = 2ms;  // It adds to the time that a restart takes.
// For systemd to take note of a new main process. The old one serves meanwhile.
constexpr Duration kServiceManagerTimeout = 30s;
// For the old one to start its memory keeper. It serves meanwhile, but its journal grows.
constexpr Duration kMemoryKeeperTimeout = 200ms;
// A keeper ends after this long if its daemon has not been killed after all.
constexpr Duration kMemoryKeeperLifetime = 10s;

// A host that restarts keeps its guests waiting this long for the lookup of its own name. It then
// serves them, and tries its ports again at intervals.
constexpr Duration kOwnNameTimeout = 1s;
constexpr Duration kOwnNamePollInterval = 2ms;
constexpr Duration kPortRetryInterval = 500ms;

// The metrics port asks for no certificate, so these bound what a stranger can hold open on it.
constexpr size_t kMaxMetricsAnswers = 16;        // No caller is accepted beside so many.
constexpr size_t kMaxSilentMetricsCallers = 16;  // Beyond this the oldest is dropped.
constexpr size_t kMaxMetricsRequestBytes = 16 * kKiB;
constexpr Duration kMetricsRequestTimeout = 5s;
constexpr Duration kMetricsAcceptRetryDelay = 100ms;  // Beside those answers, or after a failure.

// How often a node asks etcd for renewals and revocations. It bounds how long a stolen key still
// works, and costs two reads.
constexpr Duration kKeyUpdateInterval = 5s;
constexpr Duration kExpiryWarningInterval = 12h;

// The buckets of every latency histogram, from a DRAM hit to the default write timeout. Each costs
// one series for each histogram and shard.
constexpr std::array<Duration, 11> kLatencyBucketBounds = {25us,   50us, 100us, 250us, 500us, 1ms,
                                                           2500us, 10ms, 50ms,  1s,    10s};

}  // namespace tierswap::tuning
