// A slice of a buffer that lives for as long as any of its slices does. Copying one copies no
// bytes. Any thread may hold or drop one. Whoever made the buffer fills it before it hands out a
// slice.
#pragma once

#include <memory>
#include <new>
#include <span>

#include "base/limits.h"

namespace tierswap {

class SharedBytes {
 public:
  SharedBytes() = default;
  SharedBytes(std::shared_ptr<void> owner, std::span<char> bytes)
      : owner_(std::move(owner)), bytes_(bytes) {}

  // A new buffer, which is not cleared. It starts on a page, as direct I/O needs.
  static SharedBytes aligned(size_t size) {
    static constexpr std::align_val_t kAlignment{kPageSize};
    auto* start = static_cast<char*>(::operator new(size, kAlignment));
    return {std::shared_ptr<void>(start, [](void* all) { ::operator delete(all, kAlignment); }),
            {start, size}};
  }

  static SharedBytes owning(Bytes bytes) {
    const auto owner = std::make_shared<Bytes>(std::move(bytes));
    return {owner, *owner};
  }

  SharedBytes slice(size_t offset, size_t length) const {
    return {owner_, bytes_.subspan(offset, length)};
  }

  size_t size() const { return bytes_.size(); }
  bool empty() const { return bytes_.empty(); }
  std::span<char> span() const { return bytes_; }
  operator ByteView() const { return {bytes_.data(), bytes_.size()}; }  // NOLINT(*-explicit-*)

 private:
  std::shared_ptr<void> owner_;
  std::span<char> bytes_;
};

}  // namespace tierswap
