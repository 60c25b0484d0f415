#include "host/index/footprint.h"

#include "host/index/index.h"

namespace tierswap {
namespace {

constexpr uint64_t kMemoryPerVm = 64 * kKiB;  // Its ranking, its cipher and its front ends.
// A page's state, its origin and its use take 28 bytes, and the lists of victims up to 12.
constexpr uint64_t kPagerBytesPerPage = 40;
constexpr uint64_t kMostSegments = 1 << 19;  // Their catalog must fit one message.

}  // namespace

Footprint Footprint::of_vm(uint64_t size_bytes, uint64_t quota_bytes) {
  const uint32_t pages = size_bytes / kPageSize;
  const uint64_t stored = std::min<uint64_t>(pages, quota_bytes / kPageSize);
  const uint64_t as_disk = PageTable::most_memory_bytes(pages, stored);
  // A memory guest's pages lie together, and keep their heat while the guest holds them.
  const uint64_t guest = std::min(size_bytes, largest_memory_guest(quota_bytes)) / kPageSize;
  const uint64_t as_memory = PageTable::most_memory_bytes(pages, 0) +
                             PageTable::most_memory_bytes(guest, guest) +
                             guest * kPagerBytesPerPage;
  return {.quota_bytes = quota_bytes,
          .checkpoint_bytes = Index::vm_checkpoint_bytes(pages, stored, PageLocation::lost()),
          .memory_bytes = kMemoryPerVm + std::max(as_disk, as_memory)};
}

Footprint& Footprint::operator+=(const Footprint& other) {
  quota_bytes += other.quota_bytes;
  checkpoint_bytes += other.checkpoint_bytes;
  memory_bytes += other.memory_bytes;
  return *this;
}

// The two dumps in the log may give them a sixth of the NVM. That is a segment for every seven
// pages that can be admitted, and the compactor can always merge segments so small.
uint64_t most_segments(uint64_t nvm_bytes) {
  const uint64_t per_thousand = 2 * log_bytes_for(1000 * Index::kCheckpointBytesPerSegment);
  return std::min(kMostSegments, nvm_bytes / 6 * 1000 / per_thousand);
}

}  // namespace tierswap
