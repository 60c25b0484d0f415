#include "host/pager/pin_search.h"

#include <fcntl.h>

#include "host/pager/numa.h"

namespace tierswap {

PinSearch& PinSearch::of_this_process() {
  static PinSearch search;
  return search;
}

PinSearch::PinSearch() {
  if (!can_drain_every_core()) {
    counter_ = fail(Code::invalid, "needs a kernel with NUMA, and its call move_pages");
    return;
  }
  counter_ = ReferenceCounter::get();
  if (counter_) {
    way_ = pb::PinSearchStatus::COUNTING;
    return;
  }
  page_table_ = Fd(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  if (frame_at(&page_table_) != 0 && move_to_new_frames({})) way_ = pb::PinSearchStatus::MOVING;
}

Result<> PinSearch::check_choice() const {
  if (!failed_with(counter_, Code::unreachable)) return {};
  return fail(Code::unreachable, "the host daemon " + counter_.error().message);
}

void PinSearch::waive() {
  if (!can_evict()) way_ = pb::PinSearchStatus::WAIVED;
}

pb::PinSearchStatus PinSearch::status() const {
  pb::PinSearchStatus status;
  status.set_way(way_);
  if (!counter_) status.set_why_not_counting(counter_.error().message);
  return status;
}

Result<> PinSearch::check_can_evict() const {
  if (can_evict()) return {};
  return fail(Code::invalid,
              "this host pages no RAM, since it could lose a debugger's stores. Its daemon " +
                  counter_.error().message +
                  ". Give it CAP_BPF and CAP_PERFMON, or else CAP_SYS_ADMIN and CAP_SYS_NICE. For "
                  "a trial, give `up` or `bench` --may-lose-pinned-stores");
}

uint64_t PinSearch::frame_at(const void* address) const {
  constexpr uint64_t kPresentBit = uint64_t{1} << 63;
  constexpr uint64_t kFrameBits = (uint64_t{1} << 55) - 1;
  uint64_t entry = 0;
  const uint64_t offset = reinterpret_cast<uintptr_t>(address) / kPageSize * sizeof entry;
  std::ignore = ::pread(page_table_.get(), &entry, sizeof entry, static_cast<off_t>(offset));
  return (entry & kPresentBit) != 0 ? entry & kFrameBits : 0;
}

}  // namespace tierswap
