#include "host/backing.h"

#include "host/local/local_log.h"

namespace tierswap {
namespace {

constexpr double kUsableShareOfNvm = 0.75;  // The rest is what cleaning needs to stay cheap.
// On a large disk the reserves are next to nothing, and the garbage can have their share.
constexpr double kUsableShareOfLargeNvm = 0.86;
constexpr double kReservesOfLargeNvm = 256 * kMiB;
constexpr uint64_t kExtentsWithoutData = 16;  // The log, the reserves and the open extents.
// The rest is rounding, and garbage not worth compacting.
constexpr double kUsableShareOfPool = 0.92;
constexpr double kRecordOverhead = 1.02;
constexpr uint64_t kJournalBytesPerPage = 160;
// A catalog of 31 MiB lists some 700 GiB of whole segments, and half of those may be garbage.
constexpr uint64_t kMostListedBytes = 320 * kGiB;

// Never overbooked: a page takes as much of the index however well it compresses.
uint64_t journal_need(uint64_t quota_bytes) {
  return quota_bytes / kPageSize * kJournalBytesPerPage;
}

// Where extents are small, whole pages leave much of each one empty.
double usable_bytes(uint64_t nvm_bytes) {
  const uint64_t extent = host_extent_bytes(nvm_bytes);
  const uint64_t extents = std::max(nvm_bytes / extent, kExtentsWithoutData) - kExtentsWithoutData;
  const auto nvm = static_cast<double>(nvm_bytes);
  return std::min(
      std::max(nvm * kUsableShareOfNvm, nvm * kUsableShareOfLargeNvm - kReservesOfLargeNvm),
      static_cast<double>(extents * (extent - kMaxRecordBytes)));
}

}  // namespace

uint64_t pool_backing(uint64_t quota_bytes, uint64_t nvm_bytes, double overbook) {
  const double needed = static_cast<double>(quota_bytes) * kRecordOverhead / overbook;
  const double local =
      std::max(0.0, usable_bytes(nvm_bytes) - static_cast<double>(journal_need(quota_bytes)));
  return static_cast<uint64_t>(std::max(0.0, needed - local) / kUsableShareOfPool);
}

bool can_index(uint64_t quota_bytes, uint64_t nvm_bytes) {
  return journal_need(quota_bytes) <= nvm_bytes / 2;
}

bool can_list(uint64_t quota_bytes, uint64_t nvm_bytes) {
  return pool_backing(quota_bytes, nvm_bytes, 1) <= kMostListedBytes;
}

}  // namespace tierswap
