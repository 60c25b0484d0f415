// A page's contents, compressed if that saves enough. Both directions may run on any thread.
#pragma once

#include <span>

#include "base/limits.h"

namespace tierswap {

struct PackedPage {
  enum class Form : uint8_t { zeros, raw, lz4, zstd };

  Bytes bytes;

  static Form form_of(ByteView packed);
  Form form() const { return form_of(bytes); }
  bool is_zero() const { return bytes.empty(); }
};

// `quick` is LZ4. `thorough` is zstd, which takes three times as long and a third less space.
enum class Effort : uint8_t { quick, thorough };

PackedPage pack(ByteView page, Effort effort = Effort::quick);
// The same, at the end of `packed`. Returns how many bytes it added, which is none for zeros.
size_t append_packed(ByteView page, Effort effort, Bytes& packed);

// False if `packed` did not come from pack().
[[nodiscard]] bool unpack(ByteView packed, std::span<char, kPageSize> page);
// For a page that is known to come from pack().
Bytes unpacked(const PackedPage& packed);
// Whether two such pages hold the same, though their forms may differ.
bool unpack_alike(const PackedPage& a, const PackedPage& b);

}  // namespace tierswap
