// Fixed-layout structs as bytes.
#pragma once

#include <bit>
#include <cstring>
#include <type_traits>

#include "base/result.h"
#include "base/units.h"

namespace tierswap {

static_assert(std::endian::native == std::endian::little, "the disk formats are little-endian");

template <class T>
concept Plain = std::has_unique_object_representations_v<T>;

template <Plain T>
ByteView view_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(T)};
}

template <Plain T>
T load(ByteView bytes) {
  ensure(bytes.size() >= sizeof(T), "a struct is loaded from enough bytes");
  T value;
  std::memcpy(&value, bytes.data(), sizeof(T));
  return value;
}

}  // namespace tierswap
