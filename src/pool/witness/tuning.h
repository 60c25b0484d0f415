// The tuning constants of a pool node's part as a witness.
#pragma once

#include "io/retry.h"

namespace tierswap::tuning {

// How often a node records its commit counter in etcd. With the time that the write takes, the
// recorded counter is then at most a second old.
constexpr Duration kPoolCounterInterval = 750ms;
// A rebooted node asks etcd again this soon, because hosts may be waiting for it.
constexpr RetryPolicy kBootRetry{.delay = 100ms};

// How often a node reads the hosts' roots, and of how many runs of each host it keeps the last
// head.
constexpr Duration kRootWatchInterval = 1s;
constexpr size_t kWatchedRuns = 8;

// The record log takes this share of the disk, up to a size that holds 0.4 s of the records of 200
// hosts. While it is full, records go through the journal.
constexpr uint64_t kDiskBytesPerRecordLogByte = 256;
constexpr uint64_t kMaxRecordLogBytes = 32 * kMiB;
// A start reads it this often before it gives up on a sector that fails or is wrong.
constexpr int kMaxRecordLogReads = 3;
// Its records are folded this long after the first, or once it is half full. Each fold costs the
// loop one update for each host.
constexpr Duration kRecordFoldInterval = 100ms;
// The next batch is written this long after the last, for each record of that one. So a node takes
// 20,000 a second at most, and 200 busy hosts have a round every 10 ms. A shorter delay than the
// second is skipped, so four writers or fewer are never delayed.
constexpr Duration kTimePerLoggedRecord = 50us;
constexpr Duration kMinRecordBatchDelay = 200us;

// Repair keeps a catalog or a manifest on this many nodes. One of them may only say that it has it.
constexpr size_t kLedgerCopies = 3;
// How often a node lists its peers' ledgers. A missing copy is made after two or three rounds.
constexpr Duration kLedgerRepairInterval = 1s;
// A peer's list is read no further than this, which bounds the work that a lie can cause. It is
// four times the hosts of the largest cluster.
constexpr size_t kMaxListedHosts = 4096;

// How often a node that has lost data asks the peers that it has yet to hear.
constexpr Duration kCatchUpRetryDelay = 300ms;
// How many segments it checks against the catalogs before waiting reads get their turn.
constexpr size_t kCatchUpSegmentsPerYield = 1024;

}  // namespace tierswap::tuning
