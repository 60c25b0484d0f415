// The tuning constants of a shard's index.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tierswap::tuning {

// The index writer batches at most this many page updates before it appends them. The journal
// cannot count them against its commit's size until then, so the batch must be small.
constexpr uint32_t kMaxBatchedPageUpdates = 256;

// The page entries or segments in one piece of a checkpoint. A larger piece wastes less on its
// header, and makes the commit that carries it longer.
constexpr int kCheckpointPieceEntries = 512;

// A replay gives a VM's changes to a worker once they come to this many bytes. More would save
// wake-ups, and no longer fit the worker's cache.
constexpr uint64_t kLoaderJobBytes = 128 << 10;

// The index remembers this many removed VMs. They take 16 bytes each of the 4 KiB that a manifest
// has spare.
constexpr size_t kRememberedRemovals = 64;

// The root in etcd lists the drops that are not settled, and two roots must fit one swap.
constexpr size_t kMaxOpenDrops = 768;

}  // namespace tierswap::tuning
