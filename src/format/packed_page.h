// A page's contents, compressed where that pays. Both directions may run on any thread.
#pragma once

#include <span>

#include "base/limits.h"

namespace tierswap {

// The length tells the form: nothing for a page of zeros, a whole page as it is, otherwise LZ4.
struct PackedPage {
  Bytes bytes;

  bool is_zero() const { return bytes.empty(); }
};

PackedPage pack(ByteView page);

// False if `packed` did not come from pack().
[[nodiscard]] bool unpack(ByteView packed, std::span<char, kPageSize> page);

}  // namespace tierswap
