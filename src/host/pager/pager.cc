#include "host/pager/pager.h"

#include <fmt/format.h>

#include "base/rare_path.h"
#include "base/size.h"
#include "host/pager/evictor.h"
#include "host/pager/read_ahead.h"

namespace tierswap {
namespace {

// One instruction can need this many pages at once.
constexpr uint32_t kLeastResidentPages = 4;

}  // namespace

// Sends each event of the guest's to the part that it concerns.
class Pager::Parts final : GuestMemory::Observer, AccessBits {
 public:
  Parts(Loop& loop, MemoryBackend backend, const std::shared_ptr<GuestMemory>& memory,
        uint32_t limit)
      : memory_(*memory),
        paging_{.loop = loop,
                .backend = backend,
                .memory = memory,
                .accessed = memory->has_accessed_bits() ? static_cast<AccessBits*>(this) : nullptr,
                .resident_limit = limit,
                .key = {loop.random(), loop.random()}} {
    tasks_.spawn(take_over());
  }

  ~Parts() override { memory_.observe(nullptr); }

  bool holds(PageNo page) const {
    return page < memory_.pages() && frames_.state(page) != PageState::absent;
  }

 private:
  Task<> take_over() {
    // An earlier pager of this loop may have left a discard behind. It has to end first.
    co_await paging_.loop.offload([] {});
    const PageRange all{0, memory_.pages()};
    frames_.adopt_present_pages();
    collector_.look_at(all);
    evictor_.start();
    memory_.observe(this);
    memory_.wake(all);  // Faults that the last pager had heard of are raised again.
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

  // The eviction is called off before the guest can store.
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
    collector_.look_at(pages);
    loader_.on_frames_vacated();
  }

  bool take(PageNo page) override { return memory_.take_accessed(page); }

  GuestMemory& memory_;
  const Paging paging_;
  Frames frames_{paging_};
  StaleCopyCollector collector_{paging_, frames_};
  Evictor evictor_{paging_, frames_, collector_, [this] { loader_.on_frames_vacated(); }};
  Loader loader_{paging_, frames_, evictor_};
  ReadAhead read_ahead_{paging_, frames_, loader_};
  Scope tasks_;
};

Result<> Pager::admit(const pb::VmSpec& vm, uint32_t pages, uint32_t resident_limit) {
  const auto size = [](uint64_t count) { return format_size(count * kPageSize); };
  if (pages == 0 || pages > vm.size_bytes() / kPageSize) {
    return fail(Code::invalid,
                fmt::format("a guest of {} does not fit VM {} of {}; add the VM with that --size",
                            size(pages), vm.name(), format_size(vm.size_bytes())));
  }
  if (resident_limit < kLeastResidentPages) {
    return fail(Code::invalid,
                fmt::format("the resident limit must be at least {}", size(kLeastResidentPages)));
  }
  const uint64_t least = EvictionThrottle::least_quota(pages, resident_limit);
  if (least > vm.quota_bytes() / kPageSize) {
    return fail(Code::over_quota,
                fmt::format("holding {} in {} needs a quota of {}KiB, and VM {} has {}; raise the "
                            "quota or the resident limit",
                            size(pages), size(resident_limit), least * kPageSize / kKiB, vm.name(),
                            format_size(vm.quota_bytes())));
  }
  if (const uint64_t most = largest_memory_guest(vm.quota_bytes()); pages * kPageSize > most) {
    return fail(
        Code::over_quota,
        fmt::format("with a quota of {}, VM {} may page a guest of up to {}, not {}; raise "
                    "the quota",
                    format_size(vm.quota_bytes()), vm.name(), format_size(most), size(pages)));
  }
  return {};
}

Pager::Pager(Loop& loop, MemoryBackend backend, const std::shared_ptr<GuestMemory>& memory,
             uint32_t resident_limit)
    : parts_(std::make_unique<Parts>(loop, backend, memory, resident_limit)) {}

Pager::~Pager() = default;

bool Pager::holds(PageNo page) const { return parts_->holds(page); }

Task<> release_guest_pages(Loop& loop, SwapSpace& space) {
  const auto pages = static_cast<uint32_t>(space.spec().size_bytes() / kPageSize);
  while (!co_await space.free({0, pages}, loop.now() + kChangePatience)) co_await loop.sleep(100ms);
}

}  // namespace tierswap
