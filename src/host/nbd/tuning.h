// The NBD export's tuning constants. The protocol's own numbers are in protocol.h.
#pragma once

#include <cstddef>

#include "base/units.h"

namespace tierswap::tuning {

// Memory for requests. nbd_export.cc checks that a VM's share adds up to its charge at admission.

// Requests are handled in chunks of this size. The loop is never held for longer than it takes to
// compress or decompress one, and each connection may always have one in each budget.
constexpr uint64_t kNbdChunkBytes = 64 * kKiB;
// What the smallest request is charged, which bounds the number of requests as well.
constexpr uint64_t kNbdMinChargeBytes = 8 * kKiB;
// What each VM may use for changes, for reads, and for retries of parked reads, whatever other VMs
// do. Larger values raise the memory that every VM is charged.
constexpr uint64_t kNbdReservedChangeBytes = 256 * kKiB;
constexpr uint64_t kNbdReservedReadBytes = 512 * kKiB;
constexpr uint64_t kNbdReservedRetryBytes = 128 * kKiB;
// The most that one budget holds with borrowing, and the most that a host lends in all. They let
// one busy VM keep 4 MiB of writes in a commit.
constexpr uint64_t kNbdMaxBudgetBytes = 4 * kMiB;
constexpr uint64_t kNbdMaxBorrowedBytes = 4 * kMiB;
// Other VMs do not signal when they return borrowed memory, so a waiting request looks this often.
constexpr Duration kNbdBudgetPollInterval = 50ms;

// Sharing the loop.

// The pages that a VM starts to read in one turn, and likewise to write, whatever its connections
// have in flight. It is one chunk. More would lengthen every turn that a neighbour waits for.
constexpr uint32_t kNbdPagesPerTurn = 16;
// A session yields to others after this much work.
constexpr uint64_t kNbdBytesPerTurn = 512 * kKiB;
// Trimming a range takes about as long as writing one part in this many of it.
constexpr uint64_t kNbdTrimCostDivisor = 256;
// A long trim yields after this many pages, which is 16 MiB.
constexpr uint64_t kNbdTrimSlicePages = 4096;
// The replies that go into one sendmsg(). Fewer would mean more system calls.
constexpr size_t kNbdRepliesPerSend = 64;

// Sharing the cores.

// The most pages that a VM's thread compresses, or decompresses, by itself in one turn, and that a
// worker is given at a time. It is one chunk.
constexpr size_t kNbdPagesPerBatch = 16;
// A VM's thread takes back a batch that no worker has begun within once or twice this time. Busy
// workers take far less, so these are stuck.
constexpr Duration kNbdWorkerPatience = 250ms;
// All the VMs' threads together poll on about one in this many cores at most.
constexpr uint32_t kNbdCoresPerPollingThread = 2;
// The shard's loop hears of reads after this long, or sooner if they are many or call for a
// prefetch.
constexpr Duration kNbdReportDelay = 5ms;
// Further reads wait until the shard's loop has heard of these, so that it never falls far behind.
constexpr size_t kNbdMaxUnreportedReads = 256;
// Only so many of them keep their contents, to be offered to the DRAM tier. That is optional work,
// and most of what a read costs the loop.
constexpr size_t kNbdReportedContentsPages = 16;
// A write that takes this long to be compressed shows that the cores are overloaded. Pages then get
// the faster compression for the second duration.
constexpr Duration kNbdOverloadedSealTime = 10ms;
constexpr Duration kNbdFastCompressionTime = 100ms;

// Reading ahead.

// A longer read is a copy of the disk, not a guest's fault, and triggers no prefetching.
constexpr uint64_t kNbdMaxFaultBytes = 256 * kKiB;
// Further prefetches are dropped. A longer queue would hold guesses that are out of date.
constexpr size_t kNbdMaxQueuedPrefetchPages = 256;

// Reads that wait for the pool.

// For each VM. Linux has at most 128 requests in flight on a connection, and QEMU 16.
constexpr uint32_t kNbdMaxParkedReads = 65536;
// How often running and parked reads are checked against the pool's reachability.
constexpr Duration kNbdReadRecheckInterval = 100ms;
// That estimate can be wrong, so a read is parked anyway after this many checks in a row without
// progress, which is 2 s.
constexpr int kNbdRechecksBeforeParking = 20;
// A parked read that is tried again may go this long without progress, and then
// another one gets its turn.
constexpr Duration kNbdParkedRetryTimeout = 10s;
// Bounds the time that checking parked reads holds the loop.
constexpr size_t kNbdParkedChecksPerTurn = 256;

// Before a hypervisor's change that has timed out is tried again. Each attempt waits by itself for
// the write timeout, so this matters only if that is short.
constexpr Duration kNbdChangeRetryDelay = 100ms;

// How many separate ranges of an incoming copy are remembered: one for each of the mirror's
// clusters, since it may pass the guest's writes on at once, or this many on a small disk. A change
// that would make one more fails.
constexpr uint64_t kNbdCopiedClusterBytes = 64 * kKiB;
constexpr size_t kNbdMaxCopiedRanges = 1024;

// How often a new client looks whether the session of another user's hypervisor, which has hung up,
// has ended. That takes a few turns of two loops.
constexpr Duration kNbdLeavingPollInterval = 1ms;

// Requests may still arrive for this long after the error at which QEMU pauses its guest.
constexpr Duration kNbdTimeToPause = 1s;
// How often such a pause is added to the guest's stall.
constexpr Duration kNbdPauseCountInterval = 1s;

}  // namespace tierswap::tuning
