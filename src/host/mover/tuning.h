// The tuning constants of cleaning, demotion, compaction and promotion.
#pragma once

#include "base/units.h"

namespace tierswap::tuning {

// ---- The cleaner ----

// The extents that are being cleaned are held in memory. More would overlap more reads and uploads.
constexpr uint32_t kMaxCleaningBytes = 8 * kMiB;
// Before the next attempt, when no extent is worth cleaning but swap-outs are waiting, or when a
// cleaning has left pages behind. It adds to the wait of those swap-outs.
constexpr Duration kCleanerRetryDelay = 10ms;
// The same while nobody waits. A shorter delay would spend more time on sampling in vain.
constexpr Duration kCleanerIdleDelay = 250ms;
// An extent that is full of damaged records is skipped for this long, so that others are tried.
constexpr Duration kDamagedExtentRetryDelay = 2s;
// Cold pages are demoted only if their bytes come to an extent divided by this number. A
// smaller segment would cost the pool more than it saves locally.
constexpr uint32_t kMinDemotionDivisor = 16;

// ---- The choice of an extent to clean ----

// One candidate is sampled for each so many bytes of an extent, within these bounds. Judging many
// small extents would cost more than cleaning one.
constexpr size_t kExtentBytesPerCandidate = 16 * kKiB;
constexpr size_t kMinVictimCandidates = 12;
constexpr size_t kMaxVictimCandidates = 48;
// Demoting a page costs two writes and perhaps a slow fault. So nothing is demoted below this
// occupancy of the local tier.
constexpr double kMinOccupancyToDemote = 0.5;
// Above it, the share of pages that count as cold rises from none to kColdPageShare as either of
// two figures crosses its range: the share of an extent that cleaning alone would rewrite, and the
// occupancy.
constexpr double kRewrittenShareToStartDemoting = 0.2;
constexpr double kRewrittenShareToDemoteFully = 0.7;
constexpr double kOccupancyToStartDemoting = 0.85;
constexpr double kOccupancyToDemoteFully = 0.98;
constexpr double kColdPageShare = 0.25;
// The assumed chance that a swap-cache copy, if it is kept, saves a write.
constexpr double kSwapCacheHitChance = 0.5;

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
// A batch aims for at least this many pool blocks. Rounding that up to whole blocks wastes 3%.
constexpr uint64_t kCompactedSegmentBlocks = 16;
// A segment is compacted once its share of garbage reaches this factor times the pool's free share.
// A segment that is losing pages often empties by itself, so waiting saves writes.
constexpr double kGarbageThresholdPerFreeShare = 6;
// The bounds of that threshold. Below the minimum, 20 bytes would be written to free one.
constexpr double kMinGarbageThreshold = 0.05;
constexpr double kMaxGarbageThreshold = 0.8;
// Once this share of all the shard's pool bytes is garbage, it compacts even in a roomy pool, and
// the threshold is no higher than this.
constexpr double kMaxPoolGarbageShare = 0.5;

// ---- Promotion ----

// Unused write budget accumulates for this long, which bounds a burst of promotions.
constexpr Duration kPromotionBurstWindow = 1s;
// A promotion is optional, so it soon gives up waiting for room or for the catalog.
constexpr Duration kPromotionTimeout = 200ms;
// Unchanged contents that return to a tier within this long count as ping-pong. A promoted page
// stays local for as long, unless its room is needed.
constexpr Duration kPingPongWindow = 60s;

}  // namespace tierswap::tuning
