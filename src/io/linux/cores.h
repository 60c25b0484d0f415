// How many cores this process may use, which can be fewer than the machine has.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace tierswap {

// The number of cores in the main thread's affinity mask. Other threads may bind themselves.
uint32_t allowed_cores();

// For how long the calling thread has run on them. It takes a system call.
Duration thread_cpu_time();

}  // namespace tierswap
