// The tuning constants of a shard's start, its admission of VMs, and the limits on each VM.
#pragma once

#include "base/units.h"
#include "io/retry.h"

namespace tierswap::tuning {

// ---- Starting ----

// Between attempts to read the secret's check value while etcd is down.
constexpr RetryPolicy kSecretCheckRetry{.delay = 100ms};
// The check value is written again this often, since etcd may be restored from an older backup.
constexpr Duration kSecretCheckRefreshInterval = 30s;

// ---- Admission ----

// How soon the list of VMs is copied to etcd again when the copy may differ.
constexpr Duration kRegistrySyncRetryDelay = 1s;
// It is also copied after this many such delays, since a change that timed out may take effect
// much later, and etcd may be restored from a backup.
constexpr int kRegistrySyncRounds = 30;
// Between sweeps of the tombstones of removed VMs. Each sweep is one request to etcd.
constexpr Duration kTombstoneSweepInterval = 30s;
// A sweep leaves this many of a host's tombstones. They take about 1% of its quota in etcd.
constexpr size_t kKeptTombstones = 256;
// How long adding a VM waits for the cleaner to make room for the journal, and how often it looks.
constexpr RetryPolicy kJournalRoomRetry{.delay = 30ms, .timeout = 3s};
// A removal submits frees for this long, and then waits for their commit, which takes a few times
// as long to apply.
constexpr Duration kRemovalTimePerCommit = 300us;
// It waits this long for the last of them, and then lets the next operation begin.
constexpr Duration kDiscardPatience = 2s;
// How long a removal waits for its commit to be recorded, before it asks to be repeated.
constexpr Duration kRemovalRecordTimeout = 5s;
// How often it tries to record its commit in etcd, since a busy etcd may miss one deadline.
constexpr RetryPolicy kRemovalRegistryRetry{.max_attempts = 3};

// ---- Each VM ----

// Further prefetches are dropped. Each holds a page of memory, and perhaps one of the pool reads.
constexpr size_t kMaxPrefetchesPerVm = 128;
// A sixteenth of the calls that a pool node takes from one host at a time, so that no VM can use
// them up. It exceeds what prefetching and a swap disk's waiting reads can hold together.
constexpr uint32_t kMaxPoolReadsPerVm = 256;
// A read that waits for that limit checks this often whether its page has left the pool.
constexpr Duration kPoolReadLimitPollInterval = 100ms;
// The swap-cache copies that the policy does not keep are dropped together after this long, up to
// so many. Each batch costs a commit, and a catalog if one of them is in the pool.
constexpr Duration kSwapCacheDropDelay = 50ms;
constexpr size_t kMaxSwapCacheDropsPerVm = 4096;
// Each swap-in lets so many of the VM's swap-outs be offered to a full DRAM tier, up to a limit.
constexpr uint32_t kDramOffersPerSwapIn = 8;
constexpr uint32_t kMaxDramOffers = 16384;
// A VM at its quota drops this many copies more than it must, so that later swap-outs need not
// wait.
constexpr uint64_t kSpareQuotaPages = 256;
// A memory guest's swap-out waits at the quota for about a second in all. Attempts are counted
// instead of timed, so that the time which a slow disk takes to drop copies is no reason to refuse.
constexpr RetryPolicy kQuotaRetry{.delay = 1ms, .max_delay = 8ms, .max_attempts = 128};
// After a search for such copies that finds none, the next waits for this many times its length.
constexpr int kPausePerVainSearch = 16;
constexpr Duration kMaxPauseAfterVainSearch = 1s;
// A guest counts as blocked once it has waited this long for room or for the pool, and for this
// long after a refusal. A blocked guest makes the cluster unhealthy, so both are short.
constexpr Duration kBlockedAfter = 1s;
constexpr Duration kRefusalShowsFor = 5s;
// A read that takes this long, twice the target for the pool's slowest, shows a slow tier.
constexpr Duration kSlowReadTime = 2ms;
// A commit that takes this long shows a slow disk, and one sync that takes this long a hung one.
constexpr Duration kSlowCommitTime = 500ms;
constexpr Duration kHungSyncTime = 5s;
// After an access has taken this long, the disk counts as failed, and the host admits no VM.
constexpr Duration kHostDiskHangsAfter = 10s;
// The daemon reads a random block this often. If that fails it reads a sample, in which so many
// failures show a failing disk.
constexpr Duration kHostDiskProbeInterval = 1s;
constexpr int kHostDiskSampleReads = 32;
constexpr int kHostDiskSampleFailures = 3;
// A large free works in slices: it clears so many pages or skips so many unused ones, and yields
// after so many slices. Larger values make it faster, and other VMs' faults wait longer.
constexpr uint32_t kFreeSlicePages = 512;
constexpr uint32_t kFreeSkipPages = 1 << 20;
constexpr uint32_t kFreeSlicesPerTurn = 32;

// ---- The page map ----

// The resolution of the map, and the pages sampled for each part. Their product bounds how long the
// map holds up the shard's loop.
constexpr uint64_t kPageMapStretches = 64;
constexpr uint64_t kPageMapSamplesPerStretch = 128;

// After a restore, a running host records its VMs again within a second or two. An admission that
// needs that waits so long for it.
constexpr Duration kNameCheckPatience = 5s;
constexpr Duration kNameCheckDelay = 500ms;

}  // namespace tierswap::tuning
