// The checksum of all formats, XXH3. It detects corruption, but not deliberate changes.
#pragma once

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // The same sums, by the widest vectors that the processor has.
#endif

#include "base/units.h"

namespace tierswap {

// Catches accidents, not attacks.
inline uint64_t checksum(ByteView data, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

}  // namespace tierswap
