#include "host/store/capacity.h"

#include <fmt/format.h>

#include "base/size.h"
#include "host/store/local_log.h"
#include "host/store/tuning.h"

namespace tierswap {
namespace {

// Upper bounds on a VM's memory, beside its page table. Its ranking, cipher and front ends are a
// fixed amount. A pager takes up to 18 bytes for each page's state and fingerprint, and the rest is
// for its policy's tables.
constexpr uint64_t kMemoryPerVm = 64 * kKiB;
constexpr uint64_t kPagerBytesPerPage = 40;

// A page's location names its segment by a handle. Half of them stay free, for compactions and so
// that a free one is soon found.
constexpr uint64_t kMaxSegments = PageLocation::kMaxContainers / 2;

// The local NVM that backs quotas and the journal. Where extents are small, whole pages leave much
// of each one empty.
double usable_bytes(uint64_t nvm_bytes) {
  const uint64_t extent = host_extent_bytes(nvm_bytes);
  const uint64_t extents =
      std::max(nvm_bytes / extent, tuning::kExtentsWithoutPages) - tuning::kExtentsWithoutPages;
  const auto nvm = static_cast<double>(nvm_bytes);
  return std::min(std::max(nvm * tuning::kUsableShareOfNvm,
                           nvm * tuning::kUsableShareOfLargeNvm - tuning::kLargeNvmReserveBytes),
                  static_cast<double>(extents * (extent - kMaxRecordBytes)));
}

}  // namespace

Footprint Footprint::of_vm(uint64_t size_bytes, uint64_t quota_bytes) {
  const uint32_t pages = size_bytes / kPageSize;
  const uint64_t stored = std::min<uint64_t>(pages, quota_bytes / kPageSize);
  const uint64_t as_disk = PageTable::max_memory_bytes(pages, stored);
  // A memory guest's pages lie together, and keep their heat while the guest holds them.
  const uint64_t guest = std::min(size_bytes, largest_memory_guest(quota_bytes)) / kPageSize;
  const uint64_t as_memory = PageTable::max_memory_bytes(pages, 0) +
                             PageTable::max_memory_bytes(guest, guest) + guest * kPagerBytesPerPage;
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

// The two checkpoints in the log may spend on segments a sixth of the NVM. That is a segment for
// every seven pages that can be admitted, and the compactor can always merge segments so small.
uint64_t max_segments(uint64_t nvm_bytes) {
  const uint64_t per_thousand = 2 * log_bytes_for(1000 * Index::kCheckpointBytesPerSegment);
  return std::min(kMaxSegments, nvm_bytes / 6 * 1000 / per_thousand);
}

Footprint total_footprint(Index& index) {
  Footprint total;
  for (const auto& [id, vm] : index.vms()) {
    total += Footprint::of_vm(vm.spec.size_bytes(), vm.spec.quota_bytes());
  }
  return total;
}

uint64_t journal_room(const Footprint& vms, uint64_t nvm_bytes) {
  return Journal::room_for_state(vms.checkpoint_bytes, host_spare_log_bytes(nvm_bytes));
}

// The journal is never overbooked: a page takes as much of it however well it compresses.
uint64_t pool_backing(const Footprint& vms, uint64_t nvm_bytes, double overbook) {
  const double needed =
      static_cast<double>(vms.quota_bytes) * tuning::kRecordOverheadFactor / overbook;
  const uint64_t journal = journal_room(vms, nvm_bytes);
  const double local = std::max(0.0, usable_bytes(nvm_bytes) - static_cast<double>(journal));
  return static_cast<uint64_t>(std::max(0.0, needed - local) / tuning::kUsableShareOfPool);
}

Result<> check_recovery_fits(const Footprint& vms, uint64_t nvm_bytes) {
  const uint64_t journal = journal_room(vms, nvm_bytes);
  if (journal <= nvm_bytes / 4 * 3) return {};
  return fail(
      Code::no_space,
      fmt::format("{} of local NVM cannot index this host's VMs, whose journal could take "
                  "{}; set `nvm` as it was before the loss, and empty the data folder again",
                  format_size(nvm_bytes), format_size(journal)));
}

Result<> check_index_fits(const Footprint& vms, uint64_t nvm_bytes, uint64_t index_memory) {
  const uint64_t journal = journal_room(vms, nvm_bytes);
  const uint64_t max_journal = nvm_bytes / 8 * 5;
  if (journal > max_journal) {
    return fail(
        Code::no_space,
        fmt::format("{} of local NVM cannot index the VMs: their journal could take {}, "
                    "and may have {}; lower a size or a quota, or give the host more NVM",
                    format_size(nvm_bytes), format_size(journal), format_size(max_journal)));
  }
  if (index_memory == 0) index_memory = tuning::kBaseIndexMemoryBytes + nvm_bytes / 4;
  if (vms.memory_bytes > index_memory) {
    return fail(Code::no_space,
                fmt::format("{} of memory cannot index the VMs: their tables could take {}; lower "
                            "a size or a quota, or raise the host's `index_memory`",
                            format_size(index_memory), format_size(vms.memory_bytes)));
  }
  return {};
}

}  // namespace tierswap
