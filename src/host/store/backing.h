// The sums by which a shard admits VMs. `tierswap plan` goes by the same.
#pragma once

#include "base/result.h"
#include "host/index/footprint.h"

namespace tierswap {

class Index;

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
