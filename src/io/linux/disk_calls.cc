#include "io/linux/disk_calls.h"

#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "base/limits.h"

namespace tierswap {
namespace {

int transfer(auto system_call, int file, uint64_t offset, std::span<iovec> parts) {
  while (!parts.empty()) {
    ssize_t moved =
        system_call(file, parts.data(), std::min<size_t>(parts.size(), IOV_MAX), offset);
    if (moved < 0 && errno == EINTR) continue;
    if (moved < 0) return errno;
    if (moved == 0 && parts[0].iov_len > 0) return EIO;
    offset += moved;
    for (; !parts.empty() && std::cmp_greater_equal(moved, parts[0].iov_len);
         parts = parts.subspan(1)) {
      moved -= static_cast<ssize_t>(parts[0].iov_len);
    }
    if (moved > 0)
      parts[0] = {static_cast<char*>(parts[0].iov_base) + moved, parts[0].iov_len - moved};
  }
  return 0;
}

}  // namespace

SectorBuffer::SectorBuffer(uint64_t offset, uint64_t length)
    : offset_(offset),
      length_(length),
      storage_(std::make_unique_for_overwrite<char[]>(length + 3 * kSectorSize)) {}

uint64_t SectorBuffer::lead() const { return offset_ % kSectorSize; }

std::span<char> SectorBuffer::all() const {
  const auto address = reinterpret_cast<uintptr_t>(storage_.get());
  return {storage_.get() + (round_up(address, kSectorSize) - address),
          round_up(lead() + length_, kSectorSize)};
}

int read_fully(int file, uint64_t offset, std::span<char> into) {
  iovec whole{into.data(), into.size()};
  return transfer(::preadv, file, offset, {&whole, 1});
}

int write_and_sync(int file, std::span<NvmWrite> writes, bool direct) {
  while (!writes.empty()) {
    const uint64_t start = writes.front().offset;
    std::vector<iovec> parts;
    std::vector<SectorBuffer> copies;
    for (uint64_t end = start; !writes.empty() && writes.front().offset == end;
         writes = writes.subspan(1)) {
      std::span<char> bytes = writes.front().data;
      if (direct) {
        bytes = copies.emplace_back(end, bytes.size()).all();
        std::ranges::copy(writes.front().data, bytes.begin());
      }
      parts.push_back({bytes.data(), bytes.size()});
      end += bytes.size();
    }
    if (const int error = transfer(::pwritev, file, start, parts)) return error;
  }
  return ::fdatasync(file) == 0 ? 0 : errno;
}

}  // namespace tierswap
