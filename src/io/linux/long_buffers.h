// Buffers for segments on their way from a connection to the disk. Long ones lie in huge pages and
// are used again, so they cause no page fault, and direct I/O pins two pages where it would pin 512
// (journal/2722). Any thread may take or drop one.
#pragma once

#include "base/shared_bytes.h"

namespace tierswap {

// As SharedBytes::aligned().
SharedBytes take_long_buffer(size_t size);

}  // namespace tierswap
