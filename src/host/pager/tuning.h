// The pager's tuning constants. None of them affects what a page holds.
#pragma once

#include <cstddef>

#include "base/units.h"
#include "io/retry.h"

namespace tierswap::tuning {

// Writes and frees.

// How long a swap-out or a free may wait for space, or for the pool. It is then tried again later,
// so this bounds only how long its page is tied up.
constexpr Duration kPagerWriteTimeout = 10s;
// Between attempts to free the pages of a guest that has exited. Nobody waits for that.
constexpr RetryPolicy kGuestReleaseRetry{.delay = 100ms};

// Frames.

// The smallest resident limit. One instruction can need this many pages at once.
constexpr uint32_t kMinResidentPages = 4;
// One search for victims ends after it has skipped this many pages that cannot be evicted now,
// which bounds its time on the loop while the pool is unreachable.
constexpr size_t kMaxSkippedVictims = 256;
// A guest above its limit earns a credit for each frame that it loses, and a fault costs two. This
// cap keeps a guest that was idle from growing back by more than 64 frames.
constexpr uint32_t kMaxShrinkCredits = 128;

// Loading.

// Further prefetches are dropped. A longer queue would hold guesses that are out of date.
constexpr size_t kMaxQueuedPrefetchPages = 1024;
// No prefetch starts while this many pages are being loaded. Each holds a page of memory.
constexpr uint32_t kMaxLoadsInFlight = 64;
// Prefetches leave this many frames vacant, so that a fault does not wait for an eviction.
constexpr uint32_t kFramesReservedForFaults = 8;
// The prefetches that are started, and the pages that are installed, in one turn of the loop. They
// are small because a fault may have to wait for one turn's work.
constexpr uint32_t kPrefetchStartsPerTurn = 2;
constexpr uint32_t kPrefetchInstallPagesPerTurn = 4;
// A fault also installs the prefetched pages that follow it, up to this many. A guest that has
// caught up with its prefetches would otherwise fault on each of them.
constexpr uint32_t kMaxFaultInstallPages = 32;

// Eviction.

// The pause after an eviction could not go ahead: no victim, busy memory, or a full quota. It is
// short because a fault may be waiting for the frame.
constexpr RetryPolicy kEvictionRetry{.delay = 1ms};
// A batch of snapshots that took this long has queued for the offload thread, so the next one uses
// the faster compression.
constexpr Duration kSlowSnapshotTime = 5ms;
// How often a throttled evictor looks at the shard's backlog, which signals nobody.
constexpr Duration kEvictionBacklogPollInterval = 5ms;
// How often evictions in flight are checked for an unreachable pool, and cancelled. One timer for
// each guest replaced one for each swap-out, which overloaded the loop.
constexpr Duration kBlockedEvictionPollInterval = 100ms;

// The eviction throttle.

// The most frames that may be vacant or being evicted. Each is a page that the guest could use.
constexpr uint32_t kMaxSpareFrames = 4096;
// Each vacant frame is one more stored page, so a guest's quota must allow for this many.
constexpr uint32_t kMinQuotaSlackPages = 16;
// While the shard's backlog is full, a guest with fewer vacant frames than this may still evict
// kUrgentEvictionPages, because its faults are about to wait. Other guests evict nothing.
constexpr int64_t kUrgentVacantFrames = 5;
constexpr uint32_t kUrgentEvictionPages = 8;
// While the backlog has any room, a guest may evict this many pages, so that batches stay useful.
constexpr uint32_t kMinAdmittedEvictionPages = 16;
// Victims that take this much longer than usual may be waiting for the pool, so others are tried.
constexpr Duration kEvictionStallTime = 40ms;
// The same while the shard is out of space. It is long because other victims would mostly wait too,
// but finite because an unchanged page needs no space.
constexpr Duration kEvictionStallTimeWhenFull = 1s;

// Even an idle guest keeps this many frames vacant, for the start of its next burst of faults.
constexpr uint32_t kMinHeadroomFrames = 16;
// Demand counts as one burst for twice the time of a swap-out, but within these bounds.
constexpr Duration kMinFaultBurstTime = 10ms;
constexpr Duration kMaxFaultBurstTime = 3s;
// The time constant with which the largest burst is forgotten. With 3 s and a narrower window,
// guests waited twice as long for frames.
constexpr Duration kFaultBurstDecayTime = 10s;

// The bounds on one guest's evictions in flight. Without an upper one, thirty guests that filled at
// once queued tens of thousands of swap-outs. The lower one is two batches of two.
constexpr double kMinEvictionWindowPages = 4;
constexpr double kMaxEvictionWindowPages = 64;
// A slower swap-out narrows the window, and a faster one widens it.
constexpr Duration kSlowSwapOutTime = 25ms;
// Timeouts scale with the average swap-out, so an outage counts as no more than this.
constexpr Duration kMaxSwapOutSample = 1s;

// Stale copies.

// Pages are scanned in aligned chunks. Larger ones mean a smaller set, and more pages scanned.
constexpr uint32_t kStaleCopyChunkPages = 64;
// Bounds one round's time on the loop.
constexpr uint32_t kStaleCopyChunksPerRound = 256;
// Bounds the tasks that pile up while commits are slow.
constexpr size_t kMaxStaleCopyFreesInFlight = 256;
// The wait before each round, so that neighbouring frees share a request.
constexpr Duration kStaleCopyBatchDelay = 2ms;
// The wait before chunks that needed an unreachable pool are scanned again. No guest waits for it.
constexpr Duration kStaleCopyRetryDelay = 250ms;
// The swap-cache copies that are dropped at a time at the quota. Each may cost a write later.
constexpr uint32_t kSwapCacheDropPages = 32;

// The guest's frees.

// A hole of this size is punched on a thread of its own. Large ones held the loop for up to 17 ms.
constexpr uint32_t kLargeGuestFreePages = 128;
// The loop's other guests get a turn after this many pages of a free.
constexpr uint32_t kGuestFreeSlicePages = 4096;

// Attaching.

// A connection that sends no hello for this long is closed, so that it cannot keep a guest out.
constexpr Duration kAttachHelloTimeout = 5s;
// A new guest waits this long for the last one to go, whose exit may not have been noticed yet.
constexpr Duration kGuestHandOverTimeout = 500ms;
// How often the lock file of a detached guest is checked, to free its pages once it has exited.
constexpr Duration kGuestLockPollInterval = 200ms;
// Attaching holds up the loop in proportion to the VM's size, so a process that does it repeatedly
// is made to wait in between: about a second for 16 GiB.
constexpr Duration kAttachIntervalPerPage = 250ns;

}  // namespace tierswap::tuning
