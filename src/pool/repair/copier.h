// Sends verified copies of segments to other nodes, for Repair. It starts them evenly, at a bounded
// rate, and keeps a sliding window of them in flight. So reads keep their share of the disk and the
// network, and the rate does not depend on how long one copy takes.
#pragma once

#include "pool/membership/peers.h"
#include "pool/repair/scrub.h"
#include "pool/repair/tuning.h"
#include "pool/store/segment_store.h"

namespace tierswap {

// The rate at which a node with a disk of this size sends copies.
uint64_t copy_bytes_per_second(uint64_t disk_bytes,
                               uint64_t min_rate = tuning::kMinCopyBytesPerSecond);

struct CopyOrder {
  SegmentKey key;
  Serial generation;
  std::vector<PoolNodeId> candidates;  // Nodes that stay, and do not hold it.
  size_t copies = 1;
  std::optional<PoolNodeId> preferred;
  bool is_needed = true;  // If no node has room, it may use reserved space.
};

class Copier {
 public:
  Copier(Loop& loop, const SegmentStore& store, Peers& peers, Scrub& scrub,
         uint64_t bytes_per_second)
      : loop_(loop),
        store_(store),
        peers_(peers),
        scrub_(scrub),
        bytes_per_second_(bytes_per_second) {}

  // Returns, for each order, the inventory versions of the nodes that took a copy.
  Task<std::vector<std::vector<InventoryVersion>>> run(std::vector<CopyOrder> orders);

  uint64_t copied_bytes() const { return copied_bytes_; }

 private:
  struct Flight;  // The copies of one run that are under way.

  Task<> fly(Flight& flight, CopyOrder order, uint64_t bytes,
             std::vector<InventoryVersion>& targets);
  Task<std::vector<InventoryVersion>> copy(CopyOrder order);

  Loop& loop_;
  const SegmentStore& store_;
  Peers& peers_;
  Scrub& scrub_;
  const uint64_t bytes_per_second_;
  uint64_t copied_bytes_ = 0;
  uint64_t window_bytes_ = 1;
  Time last_landed_at_;
  Time next_due_;
};

}  // namespace tierswap
