#include "replay/mapped_ram.h"

#include <sys/mman.h>
#include <unistd.h>

#include <thread>

#include "attach/protocol.h"
#include "replay/anonymous_memory.h"

namespace tierswap {
namespace {

// At the usual interval, scans would take most of the processor time of a guest of 16 GiB.
constexpr int kTimePerScanTime = 8;

// Counts dirty swap-outs independently of the pager: a page that was stored to has been swapped out
// if a mincore() scan misses it, or if the guest has to wait for it. A page that one scan has
// missed was prefetched if another finds it, or if the guest then uses it without any fault.
class MappedRam : public Ram {
 public:
  MappedRam(std::span<char> memory, Recorder& recorder)
      : memory_(memory), recorder_(recorder), present_(memory), pages_(memory.size() / kPageSize) {}

  Page open(PageNo page, Op op) override {
    opened_ = {.page = page, .written = op == Op::write, .before = pages_[page]};
    is_first_touch_ = opened_.before.seen == Seen::empty;
    if (opened_.written) pages_[page].is_dirty = true;
    if (opened_.written || pages_[page].seen != Seen::empty) pages_[page].seen = Seen::used;
    return {.bytes = &memory_[page * kPageSize]};
  }

  void free(PageRange pages) final {
    std::fill_n(&pages_[pages.first], pages.count, Known{});
    opened_ = {};
    discard(pages);
    freed_ = true;
  }

  bool waited() final {
    const FaultCounter::Faults faults = faults_.since_last_call();
    if (faults.any() && opened_.before.seen == Seen::absent) opened_.before.seen = Seen::used;
    waited_for_free_ = std::exchange(freed_, false);
    if (!waited_for_free_ && !shows_swap_in(faults)) return faults.minor;
    if (std::exchange(opened_.before, {}).is_dirty) {
      pages_[opened_.page].is_dirty = opened_.written;
      recorder_.count_dirty_pages(1);
    }
    after_wait();
    return true;
  }

  WaitSteps explain_wait(Time from, Time until) final {
    if (waited_for_free_) return {{WaitCause::free, from}};
    return explain_fault(from, until, std::exchange(is_first_touch_, false));
  }

  void idle_until(Time now, Time until) final {
    const Seen before = std::exchange(opened_.before.seen, Seen::used);
    if (before == Seen::absent || before == Seen::prefetched) recorder_.count_used_prefetch();
    if (now >= next_scan_) {
      refresh();
      next_scan_ = now + std::max(kResidencyScanInterval, (real_now() - now) * kTimePerScanTime);
    }
    if (until > now) sleep_until(std::min(until, next_scan_));
  }

  bool records_traffic() const final { return false; }

 protected:
  virtual void discard(PageRange pages) = 0;
  virtual bool shows_swap_in(FaultCounter::Faults faults) const { return faults.any(); }
  virtual WaitSteps explain_fault(Time from, Time /*until*/, bool is_first_touch) const {
    return {{is_first_touch ? WaitCause::first_touch : WaitCause::swap_in, from}};
  }
  virtual void after_wait() {}
  virtual uint64_t resident_bytes(uint64_t scanned) { return scanned; }

  std::span<char> memory_;
  Recorder& recorder_;

 private:
  enum class Seen : uint8_t { empty, used, absent, prefetched };
  struct Known {
    Seen seen = Seen::empty;
    bool is_dirty = false;
  };
  struct Opened {
    PageNo page = 0;
    bool written = false;
    Known before;
  };

  void sleep_until(Time due) {
    if (real_now() >= due) return;
    std::this_thread::sleep_until(due);
    recorder_.count_wake_up(due);
  }

  void refresh() {
    recorder_.count_resident(resident_bytes(present_.refresh()));
    const bool measures = recorder_.clock().measures(real_now());
    uint64_t gone = 0;
    for (size_t page = 0; page < pages_.size(); ++page) {
      Known& known = pages_[page];
      if (present_.has(page)) {
        if (known.seen == Seen::absent) known.seen = measures ? Seen::prefetched : Seen::used;
      } else if (known.seen != Seen::empty) {
        if (known.is_dirty) ++gone;
        known = {Seen::absent};
      }
    }
    recorder_.count_dirty_pages(gone);
  }

  PresentPages present_;
  std::vector<Known> pages_;
  Opened opened_;
  FaultCounter faults_;
  bool freed_ = false;
  bool is_first_touch_ = false;  // Of the open page, since it was made or freed.
  bool waited_for_free_ = false;
  Time next_scan_{};
};

class PagedRam final : public MappedRam {
 public:
  PagedRam(std::unique_ptr<PagedMemory> paged, Mapping stamps, Recorder& recorder)
      : MappedRam(paged->bytes(), recorder), paged_(std::move(paged)), stamps_(std::move(stamps)) {}

 private:
  void discard(PageRange pages) override { paged_->free(pages); }
  // A minor fault only maps a page again that the pager had unmapped.
  bool shows_swap_in(FaultCounter::Faults faults) const override { return faults.major; }
  WaitSteps explain_fault(Time from, Time until, bool is_first_touch) const override {
    return steps_of_fault(*stamps_.as<FaultStamps>(attach::kFaultStampsOffset), from, until,
                          is_first_touch);
  }
  void after_wait() override { recorder_.count_resident(paged_->resident_bytes()); }
  // A scan takes time, and may count both a page and the one that the pager replaced it with.
  uint64_t resident_bytes(uint64_t /*scanned*/) override { return paged_->resident_bytes(); }

  std::unique_ptr<PagedMemory> paged_;
  Mapping stamps_;
};

class OrdinaryRam final : public MappedRam {
 public:
  OrdinaryRam(std::unique_ptr<AnonymousMemory> mapping, Recorder& recorder)
      : MappedRam(mapping->bytes(), recorder), mapping_(std::move(mapping)) {}

 private:
  void discard(PageRange pages) override {
    madvise(&memory_[pages.first * kPageSize], pages.count * kPageSize, MADV_DONTNEED);
  }

  std::unique_ptr<AnonymousMemory> mapping_;
};

}  // namespace

Result<std::unique_ptr<Ram>> make_paged_ram(PagedMemory::Options options, Recorder& recorder) {
  options.on_stop = [&recorder](const Error& why) {
    recorder.stop(why);
    _exit(1);
  };
  auto paged = PagedMemory::attach(std::move(options));
  if (!paged) return fail(paged);
  auto stamps = (*paged)->map_fault_stamps();
  if (!stamps) return fail(stamps);
  // Its own first fault must not be taken for one of the guest's.
  madvise(stamps->bytes().data(), stamps->bytes().size(), MADV_POPULATE_READ);
  return std::make_unique<PagedRam>(std::move(*paged), std::move(*stamps), recorder);
}

std::unique_ptr<Ram> make_ordinary_ram(uint64_t bytes, Recorder& recorder) {
  return std::make_unique<OrdinaryRam>(
      std::make_unique<AnonymousMemory>(bytes, AnonymousMemory::Sharing::none), recorder);
}

}  // namespace tierswap
