// A file in memory whose size is sealed, so that no other holder can make a mapping of it fault.
#pragma once

#include <span>

#include "base/ids.h"
#include "base/limits.h"
#include "io/linux/fd.h"

namespace tierswap {

inline constexpr uint32_t kPagesPerHugePage = 512;
inline constexpr uint64_t kHugePageSize = kPagesPerHugePage * kPageSize;

Result<Fd> create_memfd(const char* name, uint64_t bytes);

// Whether a descriptor from another process is what create_memfd() makes.
bool is_sealed_memfd(const Fd& fd, uint64_t bytes);

bool has_page(const Fd& memfd, PageNo page);
int64_t count_pages(const Fd& memfd);  // Those that are no holes.

// Owns a shared, writable mapping.
class Mapping {
 public:
  Mapping() = default;
  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping();

  // With an address, it replaces whatever is mapped there.
  static Result<Mapping> of(const Fd& fd, uint64_t bytes, void* address = nullptr);
  // At a new address at which huge pages can be mapped.
  static Result<Mapping> aligned(const Fd& fd, uint64_t bytes, uint64_t offset = 0);
  // It has MADV_NOHUGEPAGE from its first instant, so khugepaged never finds the file through it,
  // and it is not locked. Without an address it is aligned.
  static Result<Mapping> without_huge_pages(const Fd& fd, uint64_t bytes, void* address = nullptr);

  // Lets go of the file, but keeps its addresses from being used again in this process.
  void retire();

  std::span<char> bytes() const { return bytes_; }
  uint64_t address() const { return reinterpret_cast<uint64_t>(bytes_.data()); }
  template <class T>
  T* as(uint64_t offset = 0) const {
    return reinterpret_cast<T*>(bytes_.data() + offset);
  }

 private:
  Mapping(void* start, uint64_t bytes) : bytes_(static_cast<char*>(start), bytes) {}
  static Result<Mapping> reserve_aligned(uint64_t bytes);

  std::span<char> bytes_;
};

}  // namespace tierswap
