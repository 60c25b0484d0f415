// Buffers for segments on their way from a connection to the disk, and for extents that are read.
// Long ones lie in huge pages and are used again, so they cause no page fault, and direct I/O pins
// two pages where it would pin 512 (journal/2722). Any thread may take or drop one.
#pragma once

#include "base/shared_bytes.h"
#include "base/units.h"

namespace tierswap {

// As SharedBytes::aligned().
SharedBytes take_long_buffer(size_t size);
// Gives the spare ones that nothing has used since then back to the kernel. That takes
// milliseconds.
void release_long_buffers_idle_since(Time since);

}  // namespace tierswap
