// SHA-256, for what must withstand deliberate changes. Any thread may call this.
#pragma once

#include <openssl/types.h>

#include <array>
#include <initializer_list>
#include <memory>

#include "base/units.h"

namespace tierswap {

using Digest = std::array<unsigned char, 32>;

// Takes the input in parts.
class Digester {
 public:
  Digester();

  void add(ByteView part);
  Digest finish();

 private:
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_;
};

// Of the parts, end to end.
Digest digest_of(std::initializer_list<ByteView> parts);

}  // namespace tierswap
