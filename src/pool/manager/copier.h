// Sends verified copies of segments to other nodes: a few at a time and at a bounded rate, so that
// reads keep their share of the disk and the network.
#pragma once

#include "pool/manager/scrub.h"

namespace tierswap {

uint64_t copy_bytes_per_second(uint64_t disk_bytes, const PoolNodeOptions& options = {});

struct CopyOrder {
  SegmentKey key;
  std::vector<PoolNodeId> candidates;
  size_t copies = 1;
  std::optional<PoolNodeId> preferred;
  bool is_needed = true;  // If no node has room, it may then borrow some.
};

class Copier {
 public:
  Copier(Holdings& node, Scrub& scrub) : node_(node), scrub_(scrub) {}

  // Returns, for each order, the stamps of the nodes that took a copy.
  Task<std::vector<std::vector<InventoryVersion>>> run(std::vector<CopyOrder> orders);

  uint64_t copied_bytes() const { return copied_bytes_; }

 private:
  Task<std::vector<InventoryVersion>> copy(CopyOrder order);

  Holdings& node_;
  Scrub& scrub_;
  uint64_t copied_bytes_ = 0;
};

}  // namespace tierswap
