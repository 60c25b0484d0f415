#include "attach/preload/bounce.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <memory>

#include "attach/preload/syscall_filter.h"
#include "attach/tuning.h"
#include "base/limits.h"

namespace tierswap::preload {
namespace {

bool overlaps(std::span<const char> paged, const iovec& part) {
  const auto start = reinterpret_cast<uintptr_t>(paged.data());
  const auto base = reinterpret_cast<uintptr_t>(part.iov_base);
  return base < start + paged.size() && start < base + part.iov_len;
}

ssize_t read_directly(int fd, std::span<const iovec> parts, off_t offset, int flags) {
  return ::syscall(SYS_preadv2, fd, parts.data(), parts.size(), offset, kChecked, flags);
}

// Copies `data` to where byte `position` of the parts is.
void scatter(std::span<const char> data, std::span<const iovec> parts, size_t position) {
  for (const iovec& part : parts) {
    const size_t skipped = std::min(position, part.iov_len);
    const size_t length = std::min(part.iov_len - skipped, data.size());
    std::copy_n(data.data(), length, static_cast<char*>(part.iov_base) + skipped);
    position -= skipped;
    data = data.subspan(length);
  }
}

}  // namespace

ssize_t read_unpinned(std::span<const char> paged, int fd, std::span<const iovec> parts,
                      off_t offset, int flags) {
  if (std::ranges::none_of(parts, [&](const iovec& part) { return overlaps(paged, part); })) {
    return read_directly(fd, parts, offset, flags);
  }
  size_t wanted = 0;
  for (const iovec& part : parts) wanted += part.iov_len;
  const size_t capacity = std::min(round_up(wanted, kPageSize), tuning::kMaxBounceBufferBytes);
  const std::unique_ptr<char, decltype(&std::free)> buffer(
      static_cast<char*>(std::aligned_alloc(kPageSize, capacity)), std::free);
  if (buffer == nullptr) return -1;

  size_t done = 0;
  while (done < wanted) {
    const iovec piece{buffer.get(), std::min(capacity, wanted - done)};
    const off_t at = offset == kCurrentOffset ? offset : offset + static_cast<off_t>(done);
    const ssize_t length = read_directly(fd, {&piece, 1}, at, flags);
    // A short count could pass for the end of the file. But a read that has moved the file's
    // position must say how far, and its caller meets the error with the next one.
    if (length < 0 && (done == 0 || offset != kCurrentOffset)) return -1;
    if (length < 0) break;
    scatter({buffer.get(), static_cast<size_t>(length)}, parts, done);
    done += length;
    if (static_cast<size_t>(length) < piece.iov_len) break;
    // A second read of a pipe or a socket might block, where the caller's one would have returned.
    if (done < wanted && offset == kCurrentOffset && ::lseek(fd, 0, SEEK_CUR) < 0) break;
  }
  return static_cast<ssize_t>(done);
}

}  // namespace tierswap::preload
