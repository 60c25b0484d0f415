// An array of a fixed size whose elements start as all zero bytes. Unlike a vector, a large one is
// made in constant time, and takes memory only where it has been written.
#pragma once

#include <cstdlib>
#include <memory>
#include <type_traits>

#include "base/result.h"

namespace tierswap {

template <class T>
  requires std::is_trivially_destructible_v<T>
class ZeroedArray {
 public:
  explicit ZeroedArray(size_t size) : elements_(static_cast<T*>(std::calloc(size + 1, sizeof(T)))) {
    ensure(elements_ != nullptr, "there is memory");
  }

  T& operator[](size_t index) { return elements_[index]; }
  const T& operator[](size_t index) const { return elements_[index]; }

 private:
  struct Free {
    void operator()(T* elements) const { std::free(elements); }
  };

  std::unique_ptr<T[], Free> elements_;
};

}  // namespace tierswap
