#include "host/pager/pager.h"

#include <fmt/format.h>

#include "base/rare_path.h"
#include "base/size.h"
#include "host/pager/evictor.h"
#include "host/pager/loader.h"
#include "host/pager/tuning.h"

namespace tierswap {

// Owns the pager's parts, and passes each of the guest's events to the part that handles it.
class Pager::Parts final : GuestMemory::Observer, AccessBits {
 public:
  Parts(Loop& loop, MemoryBackend backend, const std::shared_ptr<GuestMemory>& memory,
        uint32_t limit)
      : loop_(loop),
        memory_(*memory),
        key_{loop.random(), loop.random()},
        frames_(loop, memory_, backend.cache, backend.backpressure,
                backend.policy.make_resident_set(memory_.pages(), accessed_bits()), limit),
        collector_(loop, memory_, backend.space, backend.backpressure, frames_),
        evictor_(loop, backend, memory, key_, frames_, collector_,
                 [this] { loader_.on_frames_vacated(); }),
        loader_(loop, memory_, backend.space, backend.backpressure, backend.metrics.guest_wait,
                key_, frames_, evictor_),
        read_ahead_(loop, backend.policy.make_prefetcher(memory_.pages(), &frames_.resident_set()),
                    loader_) {
    tasks_.spawn(take_over());
  }

  ~Parts() override { memory_.observe(nullptr); }

  bool is_resident(PageNo page) const {
    return page < memory_.pages() && frames_.state(page) != PageState::absent;
  }

 private:
  Task<> take_over() {
    // A discard by an earlier pager may still be on the offload thread. Wait for it to end.
    co_await loop_.offload([] {});
    const PageRange all{0, memory_.pages()};
    frames_.adopt_present_pages();
    collector_.check(all);
    evictor_.start();
    memory_.observe(this);
    memory_.wake(all);  // The guest repeats the faults that the last pager left unserved.
  }

  void on_fault(PageNo page, Fault fault) override {
    if (frames_.state(page) == PageState::leaving) {
      rare_path<"pager: fault on a leaving page">();
      return evictor_.wake_when_left(page);
    }
    if (fault == Fault::write_protected) return on_store(page);
    if (frames_.state(page) != PageState::absent) {
      if (memory_.is_present(page)) return memory_.wake({page, 1});
      rare_path<"pager: a free's discard came after an install">();
      on_free({page, 1});
    }
    loader_.demand(page, fault == Fault::write_hole ? Need::write : Need::read);
    read_ahead_.on_miss(page);
  }

  // A store to a protected page. Its eviction is cancelled before the store can go ahead.
  void on_store(PageNo page) {
    if (frames_.state(page) == PageState::outgoing) {
      rare_path<"pager: store to an outgoing page">();
      frames_.keep(page);
      evictor_.check_headroom();
    }
    if (!memory_.unprotect({page, 1})) memory_.wake({page, 1});
  }

  void on_free(PageRange pages) override {
    for (PageNo page = pages.first; page < pages.end(); ++page) {
      const PageState state = frames_.state(page);
      if (state == PageState::outgoing) rare_path<"pager: free of an outgoing page">();
      if (state == PageState::resident || state == PageState::outgoing) frames_.vacate(page);
    }
    collector_.check(pages);
    loader_.on_frames_vacated();
  }

  AccessBits* accessed_bits() { return memory_.has_accessed_bits() ? this : nullptr; }
  bool take(PageNo page) override { return memory_.take_accessed(page); }

  Loop& loop_;
  GuestMemory& memory_;
  const Fingerprinter::Key key_;
  Frames frames_;
  StaleCopyCollector collector_;
  Evictor evictor_;
  Loader loader_;
  ReadAhead read_ahead_;
  Scope tasks_;
};

Result<> Pager::admit(const pb::VmSpec& vm, uint32_t pages, uint32_t resident_limit) {
  const auto size = [](uint64_t count) { return format_size(count * kPageSize); };
  if (pages == 0 || pages > vm.size_bytes() / kPageSize) {
    return fail(Code::invalid,
                fmt::format("a guest of {} does not fit VM {} of {}; add the VM with that --size",
                            size(pages), vm.name(), format_size(vm.size_bytes())));
  }
  if (resident_limit < tuning::kMinResidentPages) {
    return fail(Code::invalid, fmt::format("the resident limit must be at least {}",
                                           size(tuning::kMinResidentPages)));
  }
  const uint64_t needed = EvictionThrottle::min_quota(pages, resident_limit);
  if (needed > vm.quota_bytes() / kPageSize) {
    return fail(Code::over_quota,
                fmt::format("holding {} in {} needs a quota of {}KiB, and VM {} has {}; raise the "
                            "quota or the resident limit",
                            size(pages), size(resident_limit), needed * kPageSize / kKiB, vm.name(),
                            format_size(vm.quota_bytes())));
  }
  if (const uint64_t largest = largest_memory_guest(vm.quota_bytes());
      pages * kPageSize > largest) {
    return fail(
        Code::over_quota,
        fmt::format("with a quota of {}, VM {} may page a guest of up to {}, not {}; raise "
                    "the quota",
                    format_size(vm.quota_bytes()), vm.name(), format_size(largest), size(pages)));
  }
  return {};
}

Pager::Pager(Loop& loop, MemoryBackend backend, const std::shared_ptr<GuestMemory>& memory,
             uint32_t resident_limit)
    : parts_(std::make_unique<Parts>(loop, backend, memory, resident_limit)) {}

Pager::~Pager() = default;

bool Pager::is_resident(PageNo page) const { return parts_->is_resident(page); }

Task<> release_guest_pages(Loop& loop, SwapSpace& space) {
  const auto pages = static_cast<uint32_t>(space.spec().size_bytes() / kPageSize);
  Retry retry(loop, tuning::kGuestReleaseRetry);
  while (!co_await space.free({0, pages}, loop.now() + tuning::kPagerWriteTimeout))
    co_await retry.wait();
}

}  // namespace tierswap
