// The tuning constants of a shard's start and of its recovery from a lost disk.
#pragma once

#include "base/units.h"
#include "io/retry.h"

namespace tierswap::tuning {

// Guests wait meanwhile, so a node that comes back should be noticed within a fraction of a second.
constexpr RetryPolicy kRecoveryRetry{.delay = 200ms};
// A pool node answers these calls after one sync. One that takes longer counts as silent for this
// round. If it still answers pings, its disk is slow, so the timeout doubles, up to the maximum.
constexpr Duration kRecoveryCallTimeout = 2s;
constexpr Duration kMaxRecoveryCallTimeout = 32s;
// Enough reads in flight to keep the pool's nodes busy, and few enough to bound each commit.
constexpr size_t kSummariesPerBatch = 16;
// So many take some 100 KiB of a commit.
constexpr int kRecoveredSegmentsPerCommit = 4096;
// Settling so many takes the loop about a millisecond.
constexpr uint64_t kContendersPerCommit = 4096;
// A busy VM takes years to swap out so many pages. Two runs begin this close once in 30 million
// times.
constexpr uint64_t kMaxVersionsPerRun = uint64_t{1} << 36;

// How long a restart waits for etcd and the pool to object, once the rollback marker has confirmed
// that the disk is current. It adds to a restart while they are unreachable.
constexpr Duration kObjectionTime = 300ms;
// An incarnation then has room for 2 million restarts.
constexpr uint32_t kMaxEpochStep = 1024;
// How soon a waiting start notices that this time is up, or an operator's order.
constexpr Duration kStartPollInterval = 50ms;
// How soon a start that has its verdict notices a new era, or a clone's call for a rival.
constexpr Duration kStartWatchInterval = 500ms;

}  // namespace tierswap::tuning
