// The arithmetic by which a shard admits VMs: what each VM is charged, and what local NVM, memory
// and the pool can bear. These are pure functions, and `tierswap plan` uses the same ones.
#pragma once

#include "base/result.h"

namespace tierswap {

class Index;

// What VMs are charged at admission: the most that they can take of their shard, whatever their
// guests write and free, before or after the loss of a disk.
struct Footprint {
  uint64_t quota_bytes = 0;
  uint64_t checkpoint_bytes = 0;  // In the index. The room in the journal follows from this.
  uint64_t memory_bytes = 0;      // In the daemon: the page table, and a pager for a memory guest.

  static Footprint of_vm(uint64_t size_bytes, uint64_t quota_bytes);
  Footprint& operator+=(const Footprint& other);
};

// Segments hold the pages of many VMs, so they are bounded for the whole shard and charged to none.
uint64_t max_segments(uint64_t nvm_bytes);

// Of all the VMs in the index.
Footprint total_footprint(Index& index);

// How much of local NVM the journal may need for these VMs.
uint64_t journal_room(const Footprint& vms, uint64_t nvm_bytes);

// How much of the pool, counting one copy, must back these VMs beside this much local NVM.
uint64_t pool_backing(const Footprint& vms, uint64_t nvm_bytes, double overbook);

// Whether a shard may take back these VMs on a new disk. Admission leaves a margin, so this fails
// only on a disk that is smaller than the one that was lost.
Result<> check_recovery_fits(const Footprint& vms, uint64_t nvm_bytes);

// Whether a shard can index these VMs, wherever their pages lie. If not, it says why and what to
// change. With an `index_memory` of zero, the limit on memory follows from the size of the NVM.
Result<> check_index_fits(const Footprint& vms, uint64_t nvm_bytes, uint64_t index_memory);

}  // namespace tierswap
