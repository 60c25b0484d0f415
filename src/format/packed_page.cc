#include "format/packed_page.h"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/result.h"

namespace tierswap {
namespace {

// Saving less than this is not worth expanding the page on every swap-in.
constexpr size_t kMaxCompressedBytes = kPageSize - kPageSize / 16;
constexpr std::array<char, kPageSize> kZeros{};
// As LZ4, these would be a match that reaches back beyond the start.
constexpr ByteView kZstdMagic = "\x28\xb5\x2f\xfd";

using Form = PackedPage::Form;
using Buffer = std::array<char, 2 * kPageSize>;

size_t compress_quickly(ByteView page, Buffer& out) {
  return LZ4_compress_default(page.data(), out.data(), kPageSize, static_cast<int>(out.size()));
}

// Whether a sample has about as few pairs of equal bytes as random ones have, which is 405 +- 20.
// The bound stands for 7.75 bits of entropy a byte, so no code for single bytes could save enough.
bool has_even_bytes(ByteView page) {
  constexpr size_t kStride = 9;  // Odd, so that it meets every part of a word.
  constexpr uint32_t kMaxPairs = 480;
  std::array<uint8_t, 256> seen{};
  uint32_t pairs = 0;
  for (size_t at = 0; at < kPageSize && pairs <= kMaxPairs; at += kStride)
    pairs += seen[static_cast<uint8_t>(page[at])]++;
  return pairs <= kMaxPairs;
}

// zstd takes three times as long as these two tests to give up on encrypted or compressed data.
size_t compress_thoroughly(ByteView page, Buffer& out) {
  if (has_even_bytes(page) && compress_quickly(page, out) > kPageSize) return kPageSize;
  thread_local const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(ZSTD_createCCtx(),
                                                                                ZSTD_freeCCtx);
  return ZSTD_compressCCtx(context.get(), out.data(), out.size(), page.data(), kPageSize, 1);
}

size_t expand_zstd(ByteView packed, std::span<char, kPageSize> page) {
  thread_local const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context(ZSTD_createDCtx(),
                                                                                ZSTD_freeDCtx);
  return ZSTD_decompressDCtx(context.get(), page.data(), kPageSize, packed.data(), packed.size());
}

}  // namespace

Form PackedPage::form_of(ByteView packed) {
  if (packed.empty()) return Form::zeros;
  if (packed.size() == kPageSize) return Form::raw;
  return packed.starts_with(kZstdMagic) ? Form::zstd : Form::lz4;
}

size_t append_packed(ByteView page, Effort effort, Bytes& packed) {
  ensure(page.size() == kPageSize, "only whole pages are packed");
  if (page == ByteView(kZeros.data(), kPageSize)) return 0;
  Buffer out;
  const size_t length =
      effort == Effort::quick ? compress_quickly(page, out) : compress_thoroughly(page, out);
  const ByteView result = length > kMaxCompressedBytes ? page : ByteView(out.data(), length);
  packed += result;
  return result.size();
}

PackedPage pack(ByteView page, Effort effort) {
  PackedPage packed;
  append_packed(page, effort, packed.bytes);
  return packed;
}

bool unpack(ByteView packed, std::span<char, kPageSize> page) {
  switch (PackedPage::form_of(packed)) {
    case Form::zeros:
      std::ranges::fill(page, 0);
      return true;
    case Form::raw:
      std::ranges::copy(packed, page.begin());
      return true;
    case Form::lz4:
      return LZ4_decompress_safe(packed.data(), page.data(), static_cast<int>(packed.size()),
                                 kPageSize) == kPageSize;
    case Form::zstd:
      return expand_zstd(packed, page) == kPageSize;
  }
}

Bytes unpacked(const PackedPage& packed) {
  Bytes page(kPageSize, '\0');
  ensure(unpack(packed.bytes, std::span<char, kPageSize>(page)), "a packed page unpacks");
  return page;
}

bool unpack_alike(const PackedPage& a, const PackedPage& b) {
  return a.bytes == b.bytes || unpacked(a) == unpacked(b);
}

}  // namespace tierswap
