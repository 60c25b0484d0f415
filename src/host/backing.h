// The sums by which a shard admits quotas.
#pragma once

#include <cstdint>

namespace tierswap {

// How much of the pool, counting one copy, must back `quota_bytes` beside this much local NVM.
uint64_t pool_backing(uint64_t quota_bytes, uint64_t nvm_bytes, double overbook);
// Whether local NVM has room for the index of so many pages, wherever they lie.
bool can_index(uint64_t quota_bytes, uint64_t nvm_bytes);
// Whether a catalog of those that local NVM cannot hold would fit one message.
bool can_list(uint64_t quota_bytes, uint64_t nvm_bytes);

}  // namespace tierswap
