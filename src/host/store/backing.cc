#include "host/store/backing.h"

#include <fmt/format.h>

#include "base/size.h"
#include "host/store/local_log.h"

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
// A catalog of 31 MiB lists some 700 GiB of whole segments, and half of those may be garbage.
constexpr uint64_t kMostListedBytes = 320 * kGiB;
constexpr uint64_t kLeastIndexMemory = 256 * kMiB;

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
  const double needed = static_cast<double>(vms.quota_bytes) * kRecordOverhead / overbook;
  const uint64_t journal = journal_room(vms, nvm_bytes);
  const double local = std::max(0.0, usable_bytes(nvm_bytes) - static_cast<double>(journal));
  return static_cast<uint64_t>(std::max(0.0, needed - local) / kUsableShareOfPool);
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
  const uint64_t most_journal = nvm_bytes / 8 * 5;
  if (journal > most_journal) {
    return fail(
        Code::no_space,
        fmt::format("{} of local NVM cannot index the VMs: their journal could take {}, "
                    "and may have {}; lower a size or a quota, or give the host more NVM",
                    format_size(nvm_bytes), format_size(journal), format_size(most_journal)));
  }
  if (index_memory == 0) index_memory = kLeastIndexMemory + nvm_bytes / 4;
  if (vms.memory_bytes > index_memory) {
    return fail(Code::no_space,
                fmt::format("{} of memory cannot index the VMs: their tables could take {}; lower "
                            "a size or a quota, or raise the host's `index_memory`",
                            format_size(index_memory), format_size(vms.memory_bytes)));
  }
  if (pool_backing(vms, nvm_bytes, 1) > kMostListedBytes) {
    return fail(Code::no_space,
                fmt::format("one thread cannot keep {} of quotas in the pool; lower a quota or use "
                            "more `threads`",
                            format_size(vms.quota_bytes)));
  }
  return {};
}

}  // namespace tierswap
