// The tuning constants of a shard's tiers, and of the capacity that admission counts on.
#pragma once

#include "base/units.h"
#include "io/retry.h"

namespace tierswap::tuning {

// ---- Local NVM ----

// Free extents that swap-outs may not take, so that the cleaner can always evacuate another.
constexpr uint32_t kCleanerReserveExtents = 2;
// The cleaner keeps this part of the NVM ready for new records, up to the maximum. More would
// absorb a longer burst of swap-outs, but each open gap takes up to 9 KiB of memory.
constexpr uint64_t kHeadroomDivisor = 64;
constexpr uint64_t kMaxHeadroomBytes = 16 * kMiB;
// In a storm it keeps the records of this time ready, up to a higher maximum. It begins to sweep
// once half of that is left, and a sweep that drops copies takes 60 ms beside a storm's commits.
constexpr Duration kStormHeadroomTime = 250ms;
constexpr uint64_t kMaxStormHeadroomBytes = 64 * kMiB;
// This part of the headroom must fit records of the largest size.
constexpr uint64_t kLargeRecordHeadroomDivisor = 8;
// The movers look again each time that this part of the headroom has been written.
constexpr uint64_t kReviewsPerHeadroom = 16;
// The rate of guests' writes is averaged over this time, so a storm outlasts a pause of the drive.
constexpr Duration kWriteRateTime = 1s;
// One extent in this many may be open, up to the maximum. The records that die in an open extent
// cannot be reclaimed until it is closed.
constexpr size_t kExtentsPerOpenExtent = 4;
constexpr size_t kMaxOpenExtents = 128;
// The mean length of records follows about this many of the latest ones.
constexpr double kRecordsInMeanLength = 256;
// A gap that is shorter than that mean divided by this is not kept open.
constexpr double kMinGapDivisor = 4;
// The pages remembered for each extent, from which the demoter estimates how cold it is. A larger
// sample gives a better estimate, and costs 16 bytes of memory a page.
constexpr size_t kExtentSamplePages = 24;
// If nothing of an extent can be read, a block of so many others shows whether that is only damage.
constexpr size_t kExtentsToProbe = 8;

// While the demoter is far behind, the last of the room is paced: this part of the NVM, up to the
// maximum. It should hold a few segments.
constexpr uint64_t kPacedRoomDivisor = 32;
constexpr uint64_t kMaxPacedRoomBytes = 16 * kMiB;
// A paced swap-out waits this long at most, and each interval costs a commit. It may use this part
// of the room, so a pause of the pool for a second slows guests down about fourfold.
constexpr Duration kPacingInterval = 25ms;
constexpr uint64_t kPacingIntervalsPerRoom = 32;

// A shard is overloaded once swap-outs have been waiting for room for the first time, with no break
// as long as the second. Room comes in batches, so the queue empties briefly even then.
constexpr Duration kOverloadedAfter = 200ms;
constexpr Duration kOverloadEndsAfter = 50ms;

// ---- Changes in the background ----

// ---- The DRAM tier ----

// An eviction takes the coldest of this many random pages. Each costs a CPU cache miss.
constexpr int kDramEvictionSamplePages = 8;
// It has a hash table for each so many bytes. Growing one then holds the loop for under 1 ms.
constexpr uint64_t kDramBytesPerHashTable = 16 * kMiB;
// It keeps one part in this many of its memory, however much guests would gain, so that it can
// measure its own gain.
constexpr int64_t kDramTierPerMinimum = 16;
// What its coldest pages are taken to save, against its average page (journal/2663).
constexpr double kDramTierMarginalShare = 0.2;
// A page that the tier serves has still been evicted and written, as it would not have been if the
// memory had been its guest's. That work is charged against what the hit has saved.
constexpr Duration kDramTierHitPrice = 20us;
// An outage counts as no longer than this in the typical latency of a tier.
constexpr Duration kMaxSwapInLatencySample = 1ms;
// Bounds the time for which shrinking holds the loop, to about 2 ms.
constexpr int kMaxDramDropsPerRound = 2048;

// ---- Swap-ins ----

// A pool read starts again after this long, in case the page has moved to a reachable place.
constexpr Duration kPoolPageReadTimeout = 6s;
// An unchanged page whose pool copy has not been read back by then is written again. A bad copy
// holds up the other victims of its batch for this long.
constexpr Duration kPoolCopyCheckTimeout = 250ms;
// A device error may be transient, and giving up fails a swap disk's read. So a record that does
// not read right is tried this often, with a growing delay, for about 2 s in all. Attempts are
// counted instead of timed, so that a pause of the process or a jump of its clock uses up few.
constexpr RetryPolicy kUnreadableRecordRetry{.delay = 1ms, .max_delay = 35ms, .max_attempts = 66};
// The delays are random, so the attempts alone may end too soon for this promise.
constexpr Duration kMinUnreadableRecordTime = 2s;
// A swap-in adds up the time of its attempts, since a bad block may be slow too. One attempt counts
// for at most this much, for the sake of pauses.
constexpr Duration kMaxTimePerRecordAttempt = 250ms;
// For this long, the attempts of a swap-in that was cancelled count for the next one.
constexpr Duration kRecordFailuresLifetime = 10s;

// Each record of a page that has just been moved is tried this often, before the other is.
constexpr int kCorruptRecordAttempts = 3;
// A record that is in doubt is also read unasked. The delay grows, since a device can take seconds
// over a sector that stays bad.
constexpr RetryPolicy kDoubtProbeRetry{.delay = 1s, .max_delay = 30s};

// ---- Admission ----

// The share of local NVM that backs quotas and the journal. The rest is what the cleaner needs to
// find gaps in. On a small disk whole extents are a large part, so the share is the lower one.
constexpr double kUsableShareOfNvm = 0.75;
// On a large disk this share, less the reserve below, is usable.
constexpr double kUsableShareOfLargeNvm = 0.94;
constexpr double kLargeNvmReserveBytes = 24 * kMiB;
// Extents that hold no pages: the journal's log, the cleaner's reserve and the open extents.
constexpr uint64_t kExtentsWithoutPages = 16;
// The share of a pool reservation that backs quotas. The rest is lost to rounding segments up to
// whole blocks, and to the gaps that refills need.
constexpr double kUsableShareOfPool = 0.92;
// The stored size of an incompressible page over its own size, rounded up.
constexpr double kRecordOverheadFactor = 1.02;
// Unless `index_memory` is set, VMs may be charged this much memory plus a quarter of the NVM.
constexpr uint64_t kBaseIndexMemoryBytes = 256 * kMiB;

}  // namespace tierswap::tuning
