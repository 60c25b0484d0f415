// Tells whether a page still holds what was installed, so that a clean page need not be
// write-protected to detect its first store.
//
// A fingerprint is a GMAC tag under a key that never leaves the daemon, and no fingerprint leaves
// it either: two different pages match with a chance of 2^-120, whoever chose them. One thread at a
// time may use a Fingerprinter.
#pragma once

#include <array>
#include <memory>

#include "base/units.h"

struct evp_cipher_ctx_st;

namespace tierswap {

using Fingerprint = std::array<uint8_t, 16>;

class Fingerprinter {
 public:
  using Key = std::array<uint64_t, 2>;

  explicit Fingerprinter(Key key);

  Fingerprint of(ByteView page);

 private:
  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
};

}  // namespace tierswap
