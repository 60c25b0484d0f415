// What a VM is charged at admission: the most that it can take of its shard, whatever its guest
// writes and frees, before or after the loss of a disk.
#pragma once

#include <cstdint>

namespace tierswap {

struct Footprint {
  uint64_t quota_bytes = 0;
  uint64_t checkpoint_bytes = 0;  // Of the index. Its room in the journal follows from this.
  uint64_t memory_bytes = 0;      // Of the daemon: the page table, and a pager if it is given one.

  static Footprint of_vm(uint64_t size_bytes, uint64_t quota_bytes);
  Footprint& operator+=(const Footprint& other);
};

// Segments hold the pages of many VMs, so they are bounded for the whole shard and charged to none.
uint64_t most_segments(uint64_t nvm_bytes);

}  // namespace tierswap
