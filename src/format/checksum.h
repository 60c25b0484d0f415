#pragma once

#include <xxhash.h>

#include "base/units.h"

namespace tierswap {

// Catches accidents, not attacks.
inline uint64_t checksum(ByteView data, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

}  // namespace tierswap
