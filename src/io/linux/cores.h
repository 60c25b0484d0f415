// How many cores this process may use, which can be fewer than the machine has.
#pragma once

#include <cstdint>

namespace tierswap {

// The number of cores in the calling thread's affinity mask.
uint32_t allowed_cores();

}  // namespace tierswap
