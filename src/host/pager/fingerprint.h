// Tells whether a page still holds what was installed, so that a clean page need not be
// write-protected to detect its first store.
//
// A fingerprint is a GMAC tag under a key that never leaves the daemon, and no fingerprint leaves
// it either: two different pages match with a chance of 2^-120, whoever chose them. Any thread may
// use a Fingerprinter.
#pragma once

#include <array>

#include "base/units.h"

namespace tierswap {

using Fingerprint = std::array<uint8_t, 16>;

class Fingerprinter {
 public:
  using Key = std::array<uint64_t, 4>;

  explicit Fingerprinter(Key key) : key_(key) {}

  Fingerprint of(ByteView page) const;

 private:
  Key key_;
};

}  // namespace tierswap
