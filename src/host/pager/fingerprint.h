// Tells whether a page may still hold what was installed, so that a clean page need not be
// write-protected to detect its first store. It is only a hint, which spares a changed page the
// read of its stored copy: a victim whose fingerprint matches is compared with that copy.
#pragma once

#include <array>
#include <bit>

#include "format/checksum.h"

namespace tierswap {

using Fingerprint = std::array<uint8_t, 4>;

inline Fingerprint fingerprint_of(ByteView page) {
  return std::bit_cast<Fingerprint>(static_cast<uint32_t>(checksum(page)));
}

}  // namespace tierswap
