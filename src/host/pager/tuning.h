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
// Between attempts at a page whose record does not read right. The guest waits for that.
constexpr RetryPolicy kUnreadablePageRetry{.delay = 10ms, .max_delay = 1s};

// Frames.

// The smallest resident limit. One instruction can need this many pages at once.
constexpr uint32_t kMinResidentPages = 4;
// One search for victims ends after it has skipped this many pages that cannot be evicted now,
// which bounds its time on the loop while the pool is unreachable.
constexpr size_t kMaxSkippedVictims = 256;
// A guest above its limit earns a credit for each frame that it loses, and a fault costs two. This
// cap keeps a guest that was idle from growing back by more than 64 frames.
constexpr int64_t kMaxShrinkCredits = 128;

// For each page that comes in, this many are checked for a fingerprint whose copy has been dropped.
// About a tenth of the resident pages then have such a fingerprint, at most.
constexpr uint32_t kOriginsCheckedPerArrival = 8;

// A new pager lets the loop's other guests have a turn after this many of the pages that it finds.
constexpr uint32_t kAdoptedPagesPerTurn = 4096;
// It ranks them, and searches for stale copies, in shorter slices. After a restart each turn has
// one of every guest's, and a swap-out or a disk's handshake needs many turns.
constexpr uint32_t kRankedPagesPerTurn = 512;

// The fault thread.

// The faults that are taken from the kernel, and served, together.
constexpr size_t kMaxFaultsAtOnce = 8;
// A sweep over unmapped pages has one more mapped ahead of it for so many that it has passed. An
// eviction waits for that call, which this bound keeps to about 20 µs.
constexpr uint32_t kSweptPagesPerPageMappedAhead = 2;
constexpr uint32_t kMaxPagesMappedAtOnce = 128;
// A stray in a huge page outlasts a punch while anything else refers to that page.
constexpr int kMaxPunchesOfAStray = 64;
// How often the RAM's file is checked for holding more pages than the guest has frames.
constexpr Duration kStrayCheckInterval = 500ms;
// So many such batches can wait for their reads at once, which is enough to keep the thread busy.
constexpr size_t kMaxOverlappedFaults = 8;
// Moving costs as much as a fault, so the thread does not follow guest threads that take turns. The
// first is the share of faults that may come from another of them, and the second each one's
// weight.
constexpr double kMaxTurnTakingToFollow = 0.2;
constexpr double kTurnTakingWeight = 0.1;
// Asking which core a thread is on takes 3 to 8 us. A thread that has slept is often on another,
// and waking it on its old one, which may be busy, can cost milliseconds.
constexpr Duration kCoreCheckInterval = 500us;
// On a core that is mostly idle, it does not ask for this many faults. The scheduler may have moved
// the guest's thread for a good reason, and gets its way after that.
constexpr int kFaultsPerCoreCheck = 15;
// A thread that cannot follow polls this long for the next fault, if the last one came as soon.
constexpr Duration kFaultPollTime = 300us;
// The thread is real-time for one period if it was busy for less than this share of the last.
constexpr Duration kRealTimePeriod = 20ms;
constexpr double kMaxRealTimeShare = 0.5;
// A period lasts for at least this many faults. Ending one takes two system calls, which a guest
// that seldom faults would otherwise wait for each time.
constexpr int kMinFaultsPerRealTimePeriod = 8;
// Each takes a file descriptor.
constexpr size_t kMaxFollowedThreads = 8;
// Each core has a few workers, which come and go.
constexpr size_t kMaxKnownKernelWorkers = 1024;

// Housekeeping cores.

// The background threads are kept on this many cores, if the daemon has at least the second number.
constexpr int kHousekeepingCores = 4;
constexpr int kMinCoresForHousekeeping = 16;
// A burst has only those cores for up to twice this long. Idle time comes in steps of 10 ms.
constexpr Duration kHousekeepingInterval = 100ms;
// They must be idle for this share of the time, and the whole daemon may use only so many cores.
// The steady load takes up to 1.6, and a storm 4 or more.
constexpr double kMinHousekeepingIdleShare = 0.25;
constexpr double kMaxDaemonCoresToConfine = 2.5;
// Both must have held for this long.
constexpr Duration kHousekeepingCalmTime = 1s;

// Reports to the loop.

// A report that can wait does so for this long, or until there are this many.
constexpr Duration kInboxInterval = 50ms;
constexpr size_t kInboxBatchReports = 128;
// The timer that collects them stops after this many intervals without any.
constexpr uint32_t kInboxIdleIntervals = 20;
// Beyond this a fault is not queued, but repeated by the guest.
constexpr size_t kMaxInboxReports = 16384;

// Loading.

// A guest is woken during its page's read if the last such read ended this soon afterwards.
// In a longer one the fault thread may sleep, and the guest would run too early.
constexpr Duration kMaxReadTimeAfterAnnouncing = 30us;
// The oldest prefetches are dropped beyond this, since those guesses are out of date.
constexpr size_t kMaxQueuedPrefetchPages = 1024;
// Up to this many are loaded by the fault thread itself, together with the fault.
constexpr size_t kMaxPrefetchPagesWithFault = 3;
// A worker loads this many stored pages at a time. A fault on one of them waits for them all. With
// pages of zeros, which need no read, a batch may have the second number.
constexpr int64_t kPrefetchBatchPages = 16;
constexpr int64_t kZeroPrefetchBatchPages = 64;
// A worker loads so many batches in a row. To queue again wakes another worker, mostly for nothing.
constexpr int kPrefetchBatchesPerTurn = 4;
// A guest gets another worker for each this many queued prefetches, up to a limit.
constexpr size_t kPrefetchPagesPerJob = 96;
constexpr size_t kMaxPrefetchJobs = 2;
// Prefetches leave this many frames vacant, so that a fault does not wait for an eviction.
constexpr uint32_t kFramesReservedForFaults = 8;
// No prefetch from the pool starts while this many pages are being fetched.
constexpr uint32_t kMaxFetchesInFlight = 64;
// How often a wait that has not ended is added to the guest's stall.
constexpr Duration kLongWaitCountInterval = 250ms;

// Eviction.

// The pause after an eviction could not go ahead: no victim, or no room. It is
// short because a fault may be waiting for the frame.
constexpr Duration kEvictionRetryDelay = 1ms;
// Each core keeps the pages that it has lately added or used on up to seven lists of 31, each with
// a reference, until a list is full or drained.
constexpr uint32_t kListedPagesPerCore = 256;
// A drain of those lists takes about 20 ms on a saturated machine. One that takes longer than this
// is held up by some core, and has been through the others.
constexpr Duration kListDrainPatience = 100ms;
// A change of a guest's cpuset applies to its new pages after this long. Looking takes about 20 µs.
constexpr Duration kCpusetRereadInterval = 100ms;
// process_vm_readv() and its like pin up to 4 MiB before they let any of it go. A guest whose
// frames have all been pinned for this long may take that much beyond its limit, and more if
// those get pinned too.
constexpr Duration kAllPinnedTime = 2s;
constexpr uint32_t kMinOverdraftFrames = 1024;

// While its host may be on the wrong disk (swap_out_hold.h), a guest that is out of frames gives up
// so many pages at once, or else gets so many more frames. That is enough for any instruction.
constexpr uint32_t kHeldBatchPages = 16;
// It also gets them if no page has left for so long. A pin or a move is over much sooner.
constexpr Duration kHeldEvictionPatience = 1s;
// Each restart on that disk may take a batch. A guest that is further above its limit must shrink.
constexpr uint32_t kMaxHeldExcessFrames = 4 * kHeldBatchPages;
// How soon a guest notices that the disk has changed. A host may stay unchanged for days.
constexpr Duration kWrongDiskPollInterval = 100ms;
// One guest's burst of evictions takes no more workers than this, so other guests keep their cores.
constexpr uint32_t kMaxSnapshotJobs = 2;
// Victims are read so many at a time, which is just within what the allocator caches for a thread.
constexpr uint32_t kSnapshotReadPages = 7;
// A victim that the guest has touched lately is spared. Each eviction allows this many more to be,
// up to a limit.
constexpr int64_t kSparesPerEviction = 4;
constexpr int64_t kMaxSpareCredit = 1024;
// A store to a victim cancels its eviction. Each eviction that ends allows this many more to be
// cancelled, up to a limit. Beyond that a guest that is short of frames has its stores wait.
constexpr int64_t kCancelsPerEviction = 4;
constexpr int64_t kMaxCancelCredit = 256;
// The longest such wait, which is ample for a slow sync. After one that was in vain, stores do not
// wait for a while, so a guest whose pages cannot be saved keeps over nine tenths of its time.
constexpr Duration kMaxStoreDelay = 5s;
constexpr Duration kStoreDelayPause = 60s;
// Punching a short run of pages takes less time than handing it to a worker.
constexpr size_t kMaxPagesDiscardedOnLoop = 16;
// How often evictions in flight are checked for an unreachable pool, and cancelled. One timer for
// each guest replaced one for each swap-out, which overloaded the loop.
constexpr Duration kBlockedEvictionPollInterval = 100ms;

// The eviction throttle.

// The most frames that may be vacant or being evicted. Each is a page that the guest could use.
constexpr uint32_t kMaxSpareFrames = 8192;
// Each vacant frame is one more stored page, so a guest's quota must allow for this many.
constexpr uint32_t kMinQuotaSlackPages = 16;
// Victims that take this much longer than usual may be waiting for the pool, so others are tried.
constexpr Duration kEvictionStallTime = 40ms;
// The same while the shard is out of space. It is long because other victims would mostly wait too,
// but finite because an unchanged page needs no space.
constexpr Duration kEvictionStallTimeWhenFull = 1s;

// Even an idle guest keeps this many frames vacant, for the start of its next burst of faults.
constexpr uint32_t kMinHeadroomFrames = 16;
// Each batch of evictions wakes five threads, whatever its size.
constexpr uint32_t kMinEvictionBatchPages = 32;
// Demand counts as one burst for twice the time of a swap-out, but within these bounds.
constexpr Duration kMinFaultBurstTime = 10ms;
constexpr Duration kMaxFaultBurstTime = 3s;
// Evictions usually start once half of the greatest headroom has been used. While swap-outs take
// this long, the other half would not last until they end, so they start after an eighth.
constexpr Duration kSlowSwapOutTime = 100ms;
// The time constant with which the largest burst is forgotten. With 3 s and a narrower window,
// guests waited twice as long for frames.
constexpr Duration kFaultBurstDecayTime = 10s;
// A guest that keeps touching new pages has frames vacant for this long, at its rate over the
// second time. They carry it through a pause of the drive of half a second (journal/2901).
constexpr Duration kGrowthHeadroomTime = 700ms;
constexpr Duration kGrowthRateTime = 1s;
// When it stops growing, as many pages have left needlessly. So beyond this many frames it gets one
// for each so many pages that it has ever touched.
constexpr uint64_t kMinGrowthHeadroomLimit = 1024;
constexpr uint64_t kFirstTouchesPerGrowthFrame = 32;

// A larger batch would keep a worker from other guests' prefetches for over a millisecond.
constexpr uint32_t kMaxEvictionBatchPages = 64;
// In a storm the wake-ups of so many batches cost a tenth of the daemon's time (journal/2930).
constexpr uint32_t kMaxStormBatchPages = 256;
// Timeouts scale with the average swap-out, so an outage counts as no more than this.
constexpr Duration kMaxSwapOutSample = 1s;

// Huge pages.

// Whole ranges are looked at after 1, 2, 4... ticks, and then about once a minute.
constexpr Duration kCollapseTickInterval = 250ms;
constexpr uint16_t kMaxCollapseWaitTicks = 256;
// A range is collapsed if at most one of this many pages is unused. Those can then not be evicted.
constexpr uint32_t kPagesPerUnusedToCollapse = 32;
// No range is collapsed while as many pages as the guest may hold would come in within this time.
// The highest rate of arrivals is forgotten with the second as its time constant.
constexpr Duration kMinTurnoverTimeToCollapse = 20s;
constexpr Duration kArrivalBurstDecayTime = 1s;
// A guest that touches a range waits for its collapse, so it is left alone this many times as long.
constexpr int kRestPerCollapseTime = 3;
constexpr Duration kCollapseTurnPollInterval = 20ms;
// The pause doubles with each failure in a row, as when the host has no free huge page.
constexpr Duration kMaxPauseAfterFailedCollapse = 60s;
// A split fails if a thread of the guest faults on that huge page in the same microsecond.
constexpr int kMaxSplitTries = 3;

// The sample for the working set. See journal/3082.

// What a guest touches as it boots or arrives says little about its working set.
constexpr Duration kTimeToBoot = 2min;
// With so many pieces, the sample's error is about 4% of the RAM. Once an hour each splits its huge
// page, whose small pages then fault. That takes about 0.25 s of the guest's time in all.
constexpr uint32_t kWorkingSetPieces = 128;
// Where pages are small, only the sample faults. These keep it within a sixteenth of the memory,
// and each piece within one huge page.
constexpr uint32_t kPagesPerSampledPage = 16;
constexpr uint32_t kMaxWorkingSetPiecePages = 512;
// The estimate is for half of the usual stall target, on flash, so that advice errs on the safe
// side.
constexpr double kWorkingSetStall = 0.005;
constexpr Duration kWorkingSetReadTime = 80us;
// In a shorter window, a guest that only pauses would seem to need nothing.
constexpr Duration kMinWorkingSetWindow = 1min;
// Each window leaves the earlier ones this share of their weight, so the estimate follows a change
// of work within a few hours.
constexpr double kWeightOfEarlierWindows = 0.5;

// Sharing memory.

// The stall that a miss is taken to cause: the time that the daemon saw, up to a bound that keeps
// an outage from counting as harm, and the time that the kernel takes around that.
constexpr Duration kMaxFaultCost = 5ms;
constexpr Duration kFaultOverhead = 30us;
constexpr Duration kPrefetchCost = 5us;
// A guest that gains from memory is given the frames that it would fill in this time.
constexpr Duration kGrowthHorizon = 300ms;
// Prepaging fills a guest's queue of prefetches only this far, so that the others have room.
constexpr int64_t kMaxQueuedPrepagedPages = kMaxQueuedPrefetchPages * 3 / 4;
// Unless an operator sets its minimum, a guest keeps one part in this many of its entitlement.
constexpr uint32_t kEntitlementPerMinimum = 8;
// A lender keeps some of its swap quota free, for the frames that it keeps vacant: one page for
// this many of its memory, besides the least that any guest needs.
constexpr uint32_t kPagesPerLenderQuotaSlack = 256;

// Streaming.

// A hypervisor waits for the loop once in each batch. The largest is a share of the guest's pages,
// within these bounds.
constexpr uint32_t kMinStreamBatchPages = 16;
constexpr uint32_t kMaxStreamBatchPages = 1024;
constexpr uint32_t kGuestPagesPerStreamBatchPage = 256;
// One is being loaded, one read, and QEMU may not have sent the last pages of the one before.
constexpr uint32_t kLiveStreamBatches = 3;
// Bounds the loop's search for a batch's absent pages.
constexpr uint32_t kMaxStreamBatchSpan = 32768;
// So many stored pages, or pages in all, keep a worker from other guests for about a millisecond.
constexpr uint32_t kMaxStreamPieceReads = 64;
constexpr size_t kMaxStreamPiecePages = 256;
// Streamed pages are discarded this long after the hypervisor's last fault.
constexpr Duration kStreamIdleTime = 250ms;

// Migration and unpaging.

// So many faults of QEMU's main thread in a row, each above the last, are taken for a bulk copy.
constexpr uint32_t kAscendingFaultsToStream = 4;
// Looking up a thread's name takes from 10 us to, in another PID namespace, a few hundred.
constexpr Duration kThreadNameLifetime = 30s;
// So many pages tell which heat makes a page one of the hottest, to within about a hundredth.
constexpr uint32_t kHeatSamplePages = 8192;
// How often a guest that is being unpaged gets more of its pages queued, and the pause before
// another pass, for those that could not be read.
constexpr Duration kUnpagingPollInterval = 1ms;
constexpr Duration kUnpagingRetryDelay = 100ms;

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

// The guest's frees.

// How often a free looks again at pages that another thread is installing or discarding.
constexpr Duration kGuestFreePollInterval = 50us;
// The loop's other guests get a turn after this many pages of a free.
constexpr uint32_t kGuestFreeSlicePages = 4096;

// Attaching.

// A connection that sends no hello for this long is closed, so that it cannot keep a guest out.
constexpr Duration kAttachHelloTimeout = 5s;
// A new guest waits this long for the last one to go, whose exit may not have been noticed yet.
constexpr Duration kGuestHandOverTimeout = 500ms;
// Between looks at a VM's threads that are to end. They take long only if the drive hangs.
constexpr RetryPolicy kThreadEndRetry{.delay = 200us, .max_delay = 50ms};
// How often the lock file of a detached guest is checked, to free its pages once it has exited.
constexpr Duration kGuestLockPollInterval = 200ms;
// Attaching holds up the loop in proportion to the VM's size, so a process that does it repeatedly
// is made to wait in between: about a second for 16 GiB.
constexpr Duration kAttachIntervalPerPage = 250ns;
// Between messages about guests that get no fault thread, or no memory for a page. Such a guest
// tries 100 times a second.
constexpr Duration kThreadLimitMessageInterval = 10s;

}  // namespace tierswap::tuning
