// Bitmaps as they are stored and sent: lowest bit first, and zero beyond their end.
#pragma once

#include "base/units.h"

namespace tierswap {

inline bool test_bit(ByteView bitmap, size_t bit) {
  return bit / 8 < bitmap.size() && (bitmap[bit / 8] >> (bit % 8) & 1) != 0;
}

inline void set_bit(Bytes& bitmap, size_t bit, bool value = true) {
  if (bit / 8 >= bitmap.size()) bitmap.resize(bit / 8 + 1);
  const int mask = 1 << (bit % 8);
  bitmap[bit / 8] = static_cast<char>(value ? bitmap[bit / 8] | mask : bitmap[bit / 8] & ~mask);
}

inline bool is_subset(ByteView part, ByteView whole) {
  for (size_t at = 0; at < part.size(); ++at) {
    if ((part[at] & ~(at < whole.size() ? whole[at] : '\0')) != 0) return false;
  }
  return true;
}

}  // namespace tierswap
