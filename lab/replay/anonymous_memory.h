// Anonymous memory that starts as zeros and takes no room until it is touched.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace tierswap {

class AnonymousMemory {
 public:
  // Shared memory stays shared with children forked later.
  enum class Sharing : uint8_t { none, with_children };

  AnonymousMemory(uint64_t bytes, Sharing sharing);
  AnonymousMemory(const AnonymousMemory&) = delete;
  ~AnonymousMemory();

  // Replaces the memory with a shared mapping of this file, which is created if it is missing.
  Result<> become_file(const std::filesystem::path& file);

  std::span<char> bytes() const { return bytes_; }

  template <class T>
  std::span<T> as() const {
    return {reinterpret_cast<T*>(bytes_.data()), bytes_.size() / sizeof(T)};
  }

 private:
  std::span<char> bytes_;
};

// Asks the kernel which pages of some memory are present, without touching them.
class PresentPages {
 public:
  explicit PresentPages(std::span<char> memory);

  // Looks again, and returns the bytes present.
  uint64_t refresh();
  bool has(size_t page) const { return (flags_[page] & 1) != 0; }

 private:
  std::span<char> memory_;
  std::vector<unsigned char> flags_;
};

}  // namespace tierswap
