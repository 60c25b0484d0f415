// The tuning constants of the repair of segments.
#pragma once

#include "base/units.h"
#include "io/retry.h"

namespace tierswap::tuning {

// ---- Repair ----

// How long a node may be unreachable before its segments are copied elsewhere. A restart or a short
// partition then copies nothing.
constexpr Duration kRepairAfter = 10s;
// How often a node looks for work, unless a change of a peer wakes it sooner.
constexpr Duration kRepairCheckInterval = 250ms;
// Between two passes over the store, so that a repair which cannot succeed does not spin.
constexpr Duration kRepairPassDelay = 200ms;
// How often a node whose disk hangs asks about the copies that have no known partner.
constexpr Duration kRecountInterval = 1s;
// How often repaired copies are checked for being third copies, if no node's return prompts it.
constexpr Duration kSurplusCheckInterval = 60s;
// More would save round trips, but each peer answers a query without yielding.
constexpr size_t kSegmentsPerReplicaQuery = 256;
// How many segments are looked at before waiting reads get their turn.
constexpr size_t kRepairSegmentsPerYield = 256;
// After a partition, the connections to all peers come back within this. Repair waits that long
// before it takes a partner for absent.
constexpr Duration kPeerReconnectTime = 2s;
// For how long after a query a node may delete a third copy because of the answers. A node that
// starts to give copies away first waits twice this long (journal/021).
constexpr Duration kReplicaAnswerLifetime = 250ms;
// For how long a host's word counts, that it reaches a partner. It repeats that every second or so.
constexpr Duration kOwnersWordLifetime = 4s;
// A host that is short of room asks each node for its grant every second.
constexpr Duration kBorrowerIsCutOffAfter = 2s;

// ---- Copying ----

// A node sends copies at this rate, or faster if its whole disk would otherwise take longer than
// kMaxSecondsToCopyDisk. With seven nodes sharing the work, a full node's copies are then back in
// 40 minutes.
constexpr uint64_t kMinCopyBytesPerSecond = 64 * kMiB;
constexpr uint64_t kMaxSecondsToCopyDisk = 16384;
// The copies in flight are at most this time's worth of that rate, and so many bytes. A node keeps
// its rate while a copy takes no longer. More would make others queue longer at a busy disk.
constexpr Duration kCopyWindowTime = 50ms;
constexpr uint64_t kMaxCopyWindowBytes = 32 * kMiB;
// The window falls back to this while copies take longer than that time, and twice the quickest.
constexpr uint64_t kBaseCopyWindowBytes = 2 * kMiB;
// After a copy that takes longer than this, the window grows only if a smaller one was no quicker,
// as beside a slow disk.
constexpr Duration kQuickCopyTime = 1s;
// After a pause of this length the link may have changed, so the window starts small again.
constexpr Duration kCopyWindowLifetime = 5s;

// ---- Packing ----

// The copies that are packed together. More would make reads queue behind them for longer.
constexpr uint64_t kPackingWindowBytes = 2 * kMiB;
// A running host asks each node for its grant every 10 s.
constexpr Duration kOwnerCountsAsStoppedAfter = 15s;
// Stopped hosts' copies are packed until this part of the node is free, beyond what repairs need.
constexpr uint64_t kRoomByPackingDivisor = 16;
// Before a copy that could not be packed, or would not have shrunk, is read again.
constexpr Duration kPackingRetryDelay = 30s;
// Between two searches of the peers for the releases of stopped hosts. A search asks about one
// query's segments in each kRepairCheckInterval.
constexpr Duration kReleaseSearchDelay = 5s;
// Every answer with an owner's credit names up to this many, so it must stay small.
constexpr int kPackedSegmentsPerReport = 32;

// ---- Scrub ----

// The pause before each pass over the disk. Without it, a small disk would be read all the time.
constexpr Duration kScrubInterval = 60s;
// A pass reads at this rate, or faster if it would otherwise take more than a week. A higher rate
// finds damage sooner, and takes more of the disk's time from swap-ins.
constexpr uint64_t kMinScrubBytesPerSecond = 4 * kMiB;
constexpr uint64_t kMaxSecondsPerScrubPass = 7 * 24 * 3600;
// How often a segment with a bad block is tried again. The block may read right again, or a peer
// that has it may return.
constexpr Duration kDamagedSegmentRetryDelay = 2s;
// How many ways of splicing two bad copies of a block are tried. That covers any eight bad places,
// and one stretch in each copy of up to 128 sectors together. Each try could pass the 32-bit
// checksum by chance, so more would make a wrong splice likelier than one in 16 million.
constexpr uint32_t kMaxSpliceTries = 256;
// Wrong bytes match the right ones here and there. Differences this close are taken for one.
constexpr size_t kSpliceGapBytes = 2;
// Every answer with an owner's credit names up to this many of them, so it must stay small.
constexpr int kDamagedSegmentsPerReport = 32;

// ---- Rebalancing ----

// Segments are moved once one node has been fuller than another by this fraction of its capacity
// for this long. The peers' figures are up to half a second old, so a pool that fills fast only
// seems uneven. They are moved at once while an owner finds no room.
constexpr double kMaxFullnessGap = 0.05;
constexpr Duration kRebalanceAfter = 3s;
// None is moved while the pool has single copies, unless their total has stood still for this long.
constexpr Duration kRepairCountsAsStuckAfter = 30s;
// Segments that were chosen to move stay chosen for this long, and for this many repair passes. One
// pass copies a segment and the next drops it, however long each takes.
constexpr Duration kMinRebalanceAttemptTime = 6s;
constexpr uint32_t kMinRebalancePasses = 3;
// How many segments one choice looks at. It does not yield, so more would delay reads.
constexpr size_t kMaxRebalanceCandidates = 4096;

// Before a node gives up a copy, it and two others each read theirs. So many are checked at once,
// so that a slow disk does not set the pace of a drain. Each holds a segment in memory.
constexpr size_t kVerifiedSegmentsAtOnce = 16;
// Before a forced removal is refused for a segment. A refill spoils one attempt, and a partner that
// has just mended its copy, or kept a variant, shows that only at the next.
constexpr RetryPolicy kCopyVerificationRetry{.delay = 100ms, .max_attempts = 10};

}  // namespace tierswap::tuning
