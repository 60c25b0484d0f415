// The tuning constants of a pool node's store.
#pragma once

#include "base/units.h"

namespace tierswap::tuning {

// How many segments a starting node takes stock of before waiting reads get their turn.
constexpr size_t kClaimedSegmentsPerYield = 1024;
// A node remembers this many parts' worth of changes to each catalog. That must cover the time
// between two parts that it sends, or it has to start again.
constexpr size_t kHeldHistoryParts = 1;
// A checkpoint's piece of a catalog is as large as a part, but no smaller than this, or the pieces'
// framing would take more of the log than their segments.
constexpr uint32_t kMinSegmentsPerPiece = 24;
// Of a catalog that is no longer needed, this many segments are freed with each change to the
// state, and as many more as that change brings.
constexpr size_t kCatalogSegmentsFreedPerChange = 32;
// An answer to `list_segments` has this many parts' worth of names. That is quicker than one part.
constexpr size_t kPartsPerSegmentList = 2;

// A signature that differs from each sample in more bytes than this has another certificate, and
// becomes a sample. Beyond so many samples, which is one for each renewal, signatures are kept
// whole.
constexpr size_t kMaxBytesBesideASample = 256;
constexpr uint32_t kSignatureSamplesPerOwner = 16;

// While commits take this long, callers are told to go on waiting. A call may need six in a row,
// and the shortest timeout of a patient call is 5 s.
constexpr Duration kSlowCommitTime = 500ms;
// `status` names a disk once that has lasted for so many probes. One hiccup is no news.
constexpr uint64_t kSlowDiskProbes = 15;
// A read or a sync that takes this long counts as hung. No caller waits any longer for one.
constexpr Duration kDiskHangsAfter = 10s;
// If one read takes this long, a connection's thread leaves its reads to the loop, which watches
// for that.
constexpr Duration kReadOffLoopTimeout = 2s;
// These cannot be taken back, so a later read may wait for all of them. Devices gain little by
// more.
constexpr size_t kDeviceReadsOfAConnectionThread = 16;
// A host that still wants a read asks for it again after 5 s, and so keeps its place.
constexpr Duration kQueuedReadLifetime = 7s;
// A probe of the disk reads a byte from up to so many places, and fails if none can be read. After
// this many failures in a row, the disk has failed for longer than a host's read is tried.
constexpr Duration kDiskProbeInterval = 1s;
constexpr uint64_t kPlacesPerDiskProbe = 8;
constexpr int kFailedDiskProbes = 3;
// Each probe also reads a block of the newest copy back. No bad block spoils this many in a row.
constexpr size_t kWrongNewCopiesOfALyingDisk = 3;
// A disk that fails again within the window counts only once it has worked for the probation. That
// is longer than its peers wait before they replace its copies.
constexpr Duration kDiskRelapseWindow = 60s;
constexpr Duration kDiskProbation = 15s;

}  // namespace tierswap::tuning
