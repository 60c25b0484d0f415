// The tuning constants of cleaning, demotion, compaction and promotion.
#pragma once

#include "base/units.h"

namespace tierswap::tuning {

// ---- The cleaner ----

// The extents that are being swept are held in memory. Kestrel's storm in gaps needs 400 of 2 MiB a
// second, each for 60 ms.
constexpr uint32_t kMaxCleaningBytes = 64 * kMiB;
// The extent to sweep is the best of this many random ones.
constexpr size_t kCleanerCandidates = 64;
// A sweep reads the whole extent, so it must gain at least this part of it. While swap-outs wait,
// the second applies.
constexpr uint32_t kMinGainDivisor = 32;
constexpr uint32_t kUrgentGainDivisor = 128;
// A sweep keeps the swap-cache copies if at least this part of the extent is free without them.
constexpr uint32_t kKeepCopiesDivisor = 8;
// An extent is evacuated if its free bytes are more than this many times those that records fit.
constexpr uint32_t kMaxFragmentation = 3;
// Before the next attempt, when no extent is worth cleaning but swap-outs are waiting, or when a
// cleaning has left pages behind. It adds to the wait of those swap-outs.
constexpr Duration kCleanerRetryDelay = 10ms;
// The same while nobody waits. A shorter delay would spend more time on sampling in vain.
constexpr Duration kCleanerIdleDelay = 250ms;
// Work on the records of an extent may yield after this many. Reading the clock for each one took
// as long as the work.
constexpr size_t kRecordsPerSlice = 32;
// A search of the page tables may yield after this many pages.
constexpr uint32_t kTableSearchSlicePages = 4096;
// An extent that is full of damaged records is skipped for this long, so that others are tried.
constexpr Duration kDamagedExtentRetryDelay = 2s;
// Up to this share of local NVM is kept in free extents for a storm. Kestrel's takes 8%.
constexpr double kStormReserveShare = 0.1;
// That reserve leaves this share for gaps. With less, records of mixed sizes must often be moved.
constexpr double kMinShareInGaps = 0.07;
// Extents are emptied for the reserve only while more than this share is missing, since its size
// follows the spare bytes, which are never still.
constexpr double kStormReserveSlackShare = 0.005;

// ---- The demoter ----

// The share of local NVM that is kept spare rises from the first to the second as the pool's free
// share rises from none to the third. With fewer spare bytes a sweep reads more for each byte that
// it gains, and swap-cache copies are dropped sooner. With more, more pages are in the pool.
constexpr double kMinLocalSpareShare = 0.04;
constexpr double kMaxLocalSpareShare = 0.15;
constexpr double kRoomyPoolFreeShare = 0.4;
// The bytes a second of Kestrel's storm, if nothing compresses. Guests count as storming from this
// share of it, which is well above their steady load of up to 20 MiB.
constexpr double kPeakStormRate = 512 * kMiB;
constexpr double kMinStormShare = 1.0 / 16;
// A storm may spend the spare room down to the least share above, and to what that rate fills in
// the first time, which is enough to notice a lost pool node. Free extents are left for the second,
// in which demotion gets up to speed.
constexpr Duration kCushionTime = 1s;
constexpr Duration kFreeExtentsTime = 250ms;
// Room that is not needed at once is made at this many bytes a second, so that its pages can be
// chosen well. After Kestrel's storm that takes ten minutes, and offers each pool node 0.6 GB/s.
constexpr double kLeisurelyRate = 24 * kMiB;
// With less than this share of the pool free, a host that has room takes its pages back.
constexpr double kTakeBackBelowFreeShare = 0.1;
// Room is also kept for each memory guest to swap out this part of its memory at once, which is 1
// GiB at Kestrel, and up to this share of local NVM for them all. It is made at leisure. A new
// guest is noticed within the interval.
constexpr uint64_t kMemoryPerBurst = 16;
constexpr double kMaxBurstReserveShare = 0.2;
constexpr Duration kBurstReserveCheckInterval = 1s;
// Pages are demoted from among this share of the local ones, the coldest. A smaller share would
// choose better, and read more extents for each batch.
constexpr double kColdPageShare = 0.25;
// That share rises to all of them as the missing part of the spare bytes crosses this range.
constexpr double kBehindToHasten = 0.3;
constexpr double kBehindToDemoteAll = 0.6;
// It also does as the bytes demoted in a second cross this range. Choosing pages, and then reusing
// the gaps that they leave, would take the time that a storm's swap-outs need.
constexpr double kRateToHasten = 32 * kMiB;
constexpr double kRateToDemoteAll = 64 * kMiB;
constexpr Duration kDemotionRateTime = 250ms;  // Over which that rate is measured.
// From this rate on, demotion runs ahead by up to that time's bytes, or this part of local NVM.
constexpr double kRateToLead = 128 * kMiB;
constexpr uint64_t kMaxStormLeadDivisor = 8;
// A batch takes its extents from among this many random ones, or the second at that full rate.
constexpr size_t kDemoterCandidates = 32;
constexpr size_t kHastyDemoterCandidates = 8;
// A batch is this part of the NVM, up to the maximum. The pool rounds a segment up to whole blocks,
// and commits each, so small ones cost more.
constexpr uint64_t kDemotionBatchDivisor = 128;
constexpr uint64_t kMaxDemotionBatchBytes = 2 * kMiB;
// A new segment of at least this many pool blocks is cut down to whole ones.
constexpr uint64_t kMinBlocksToTrim = 4;
// The extents that pages are being demoted from are held in memory. More would overlap more
// uploads.
constexpr uint64_t kMaxDemotionBytes = 128 * kMiB;
// Each byte that guests write lets this many be demoted, so a storm makes up a lack of room at half
// its own rate. Unused allowance accumulates up to the second value, which is what a storm needs
// under way at its start. The third, in extents, may be under way without any.
constexpr double kDemotedPerWrittenByte = 1.5;
constexpr uint64_t kMaxDemotionAllowanceBytes = 16 * kMiB;
constexpr uint64_t kUnpacedDemotionBytes = 4 * kMiB;
// Before the next attempt, while the pool takes no uploads.
constexpr Duration kDemoterRetryDelay = 20ms;
// A demotion is given up once attempts to store its catalog have failed for this long. That is time
// enough to turn to other nodes. After a longer outage its copies may be gone.
constexpr Duration kDepartureTimeout = 1s;
// The pool waits 10 s for a silent node before it copies that one's segments.
constexpr Duration kRepairBeginsWithin = 12s;

// ---- The refiller ----

// A segment is refilled once its share of gaps reaches this factor times the pool's free share,
// and the minimum. That is well before it would be compacted.
constexpr double kGapSharePerFreeShare = 2.5;
constexpr double kMinGapShare = 0.04;
// A batch goes into the emptiest of this many segments, and into so many at most.
constexpr uint64_t kRefillCandidates = 512;
constexpr size_t kMaxRefillTargets = 16;
// For reading the summaries, and for each record that makes the gaps final. The pages then go into
// a new segment.
constexpr Duration kRefillStepTimeout = 300ms;
// A segment that could not be refilled is skipped for this long, in which repair may mend it.
constexpr Duration kRefillRetryDelay = 2s;
// For this long after a refill, the compactor leaves the gaps to further ones. It must be well
// under the second for which another host may wait for that room.
constexpr Duration kRefillActiveTime = 500ms;

// ---- The compactor ----

// Between looks for garbage. Each look scans all segments, if the pool is short of room.
constexpr Duration kCompactorPollInterval = 200ms;
// After a refused upload, the sources of the last batch may have yet to be dropped, or a smaller
// batch may fit. So the compactor tries again sooner, until this many refusals in a row.
constexpr Duration kCompactorRetryDelay = 10ms;
constexpr uint32_t kMaxCompactorRefusals = 3;
// For reading a segment or publishing a catalog. The compactor does nothing else meanwhile.
constexpr Duration kCompactorRequestTimeout = 3s;
// Between attempts to read the segments of which no node had a good copy.
constexpr Duration kDamagedSegmentProbeInterval = 1s;
// A segment whose nodes did not answer is skipped for this long, so that others are tried.
constexpr Duration kUnreachableSegmentRetryDelay = 10s;

// ---- The choice of segments to compact ----

// The sources of one batch are all held in memory.
constexpr size_t kMaxCompactionSources = 16;
// The search for them may yield after this many segments.
constexpr uint32_t kSegmentSearchSlice = 128;
// A batch aims for at least this many pool blocks. Rounding that up to whole blocks wastes 3%.
constexpr uint64_t kCompactedSegmentBlocks = 16;
// A segment is compacted once its share of garbage reaches this factor times the pool's free share.
// A segment that is losing pages often empties by itself, so waiting saves writes.
constexpr double kGarbageThresholdPerFreeShare = 6;
// The bounds of that threshold. Below the minimum, 20 bytes would be written to free one.
constexpr double kMinGarbageThreshold = 0.05;
constexpr double kMaxGarbageThreshold = 0.8;
// With less than this share of the pool free, no gaps are left to refills.
constexpr double kMinFreeShareToKeepGaps = 0.03;
// Once this share of all the shard's pool bytes is garbage, it compacts even in a roomy pool, and
// the threshold is no higher than this.
constexpr double kMaxPoolGarbageShare = 0.5;

// ---- Releases ----

// Records that die within this long before their host does keep their room until it returns. Each
// round that finds work costs the host and the holders a commit.
constexpr Duration kReleaseInterval = 1s;
// A segment gets a release each time that this part of it has died. So as much may stay unreleased,
// which is well within the 15% of the pool that is promised to nobody.
constexpr uint32_t kReleasedPartDivisor = 16;
// For one node. It bounds the memory of a round.
constexpr size_t kMaxReleasesPerRound = 4096;
constexpr Duration kReleaseTimeout = 5s;
constexpr Duration kReleaseRetryDelay = 3s;
// Once this part of a host's pool bytes has died since the last round, a free waits for the next,
// though only for so long. That is far less than the room which the promises leave spare.
constexpr uint64_t kUnreleasedPartDivisor = 32;
constexpr Duration kMaxWaitForReleases = 500ms;

// ---- Promotion ----

// Unused write budget accumulates for this long, which bounds a burst of promotions.
constexpr Duration kPromotionBurstWindow = 1s;
// A promotion is optional, so it soon gives up waiting for room or for the catalog.
constexpr Duration kPromotionTimeout = 200ms;
// Unchanged contents that return to a tier within this long count as ping-pong. A promoted page
// stays local for as long, unless its room is needed.
constexpr Duration kPingPongWindow = 60s;
// Promotions may make ping-pong this share of the bytes written. The target is 5%, which leaves a
// margin for pages that are taken back. Unused allowance accumulates up to the second value.
constexpr double kMaxPingPongShare = 0.03;
constexpr double kMaxPingPongBurstBytes = 512 * kKiB;

}  // namespace tierswap::tuning
