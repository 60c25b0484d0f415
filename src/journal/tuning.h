// The tuning constants of the journal.
#pragma once

#include "base/limits.h"

namespace tierswap::tuning {

// ---- When a commit starts.

// Changes that nobody waits for are committed after this long, unless another commit takes them.
constexpr Duration kLazyCommitDelay = 10ms;
// A commit that no other follows is sealed after this long. A commit that comes during that sync
// waits for it, so this is many times what a sync takes.
constexpr Duration kIdleSealDelay = 50ms;
// While guests are reading, commits with few waiters start at least this far apart. A larger value
// saves syncs and makes swap-outs slower.
constexpr Duration kGroupCommitSpacing = 1ms;
// A commit with this many waiters is worth its sync, and starts at once.
constexpr size_t kGroupCommitEnoughWaiters = 16;
// Guests count as reading for this long after a read.
constexpr Duration kRecentReadWindow = 10ms;
// With less than one in this many extents free, a commit that releases extents starts at once.
constexpr uint32_t kLowSpaceExtentDivisor = 16;

// ---- Sizes.

// A commit's data is buffered in pieces of this size. With a string's terminator, that is just
// within what the allocator caches for each thread.
constexpr uint64_t kCommitDataPieceBytes = 32 * kKiB - kSectorSize;
// A commit with more writes into gaps than this has a worker lay them out. These take the loop
// about as long as waking the worker would.
constexpr size_t kMaxGapWritesOnLoop = 16;
// The loop does that after all if no worker has begun it in this time. In a storm one does within 4
// ms.
constexpr Duration kGapLayoutPatience = 20ms;
// A commit counts as full at 1/256 of the disk, and at this size on large disks. The log reserves
// space for one full commit.
constexpr uint64_t kMaxFullCommitBytes = 8 * kMiB;
// The log may grow by a further 1/256 of the disk, up to this size, before a checkpoint starts.
// Without that, a small state would be checkpointed all the time.
constexpr uint64_t kMaxLogSlackBytes = 16 * kMiB;
// During a checkpoint each commit carries at least this much of it. More would finish it sooner,
// and delay each commit's waiters.
constexpr uint64_t kMinCheckpointBytesPerCommit = 32 * kKiB;
// The same while a commit waits for the checkpoint to free space.
constexpr uint64_t kUrgentCheckpointBytesPerCommit = 4 * kMiB;

// A replay stops reading while its state has put off more changes than this.
constexpr uint64_t kMaxLoadingBacklogBytes = 16 * kMiB;

// A follower reads what has been appended during its last round. It has caught up once a round is
// this short, and gives up catching a writer that is faster after this many.
constexpr Duration kCaughtUpRoundTime = 10ms;
constexpr int kMaxFollowingRounds = 16;

// A running journal rests this long between two readings of its log. It reads so much of each copy
// at a time, and then waits, which comes to at most 12.5 MiB a second.
constexpr Duration kLogScrubInterval = 60s;
constexpr uint64_t kLogScrubStepBytes = 64 * kKiB;
constexpr Duration kLogScrubStepDelay = 10ms;

// Writes are watched for this long after a check of the disk. A migration's target checks every
// second, so this leaves room for one that is held up.
constexpr Duration kDiskWatchTime = 30s;

// How many extents a start sorts into used and free before waiting reads get their turn.
constexpr uint32_t kFreedExtentsPerYield = 1 << 17;

// A disk that has grown may have extents this many times smaller than a new one of its size.
// Smaller ones would waste more at their ends than admission allows for.
constexpr uint64_t kMaxExtentShortfall = 8;

}  // namespace tierswap::tuning
