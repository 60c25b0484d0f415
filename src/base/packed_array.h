// An array of numbers that each take only as many bits as the largest possible one needs. They
// start as zeros, and take memory only where they have been written.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>

#include "base/zeroed_array.h"

namespace tierswap {

class PackedArray {
 public:
  PackedArray(size_t size, uint32_t largest)
      : bits_(std::bit_width(largest)), bytes_(size * bits_ / 8 + sizeof(uint64_t)) {}

  uint32_t operator[](size_t index) const { return word_at(index) >> shift_of(index) & mask(); }

  void set(size_t index, uint32_t value) {
    const uint64_t others = word_at(index) & ~(mask() << shift_of(index));
    const uint64_t word = others | uint64_t{value} << shift_of(index);
    std::memcpy(&bytes_[index * bits_ / 8], &word, sizeof(word));
  }

 private:
  static_assert(std::endian::native == std::endian::little);

  uint64_t mask() const { return (uint64_t{1} << bits_) - 1; }
  uint32_t shift_of(size_t index) const { return index * bits_ % 8; }
  uint64_t word_at(size_t index) const {
    uint64_t word = 0;
    std::memcpy(&word, &bytes_[index * bits_ / 8], sizeof(word));
    return word;
  }

  uint32_t bits_;
  ZeroedArray<char> bytes_;
};

}  // namespace tierswap
