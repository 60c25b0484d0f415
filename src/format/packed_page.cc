#include "format/packed_page.h"

#include <lz4.h>

#include <algorithm>
#include <array>

#include "base/result.h"

namespace tierswap {
namespace {

// Saving less than this is not worth expanding the page on every swap-in.
constexpr int kLongestCompressed = kPageSize - kPageSize / 16;
constexpr std::array<char, kPageSize> kZeros{};

}  // namespace

PackedPage pack(ByteView page) {
  ensure(page.size() == kPageSize, "only whole pages are packed");
  if (page == ByteView(kZeros.data(), kPageSize)) return {};
  std::array<char, LZ4_COMPRESSBOUND(kPageSize)> compressed;
  const int length =
      LZ4_compress_default(page.data(), compressed.data(), kPageSize, compressed.size());
  return {length > kLongestCompressed ? Bytes(page) : Bytes(compressed.data(), length)};
}

bool unpack(ByteView packed, std::span<char, kPageSize> page) {
  if (packed.empty()) {
    std::ranges::fill(page, 0);
  } else if (packed.size() == kPageSize) {
    std::ranges::copy(packed, page.begin());
  } else {
    const auto length = static_cast<int>(packed.size());
    return LZ4_decompress_safe(packed.data(), page.data(), length, kPageSize) == kPageSize;
  }
  return true;
}

}  // namespace tierswap
