#include "host/pager/access_tracker.h"

#include <algorithm>

#include "base/limits.h"
#include "host/pager/tuning.h"

namespace tierswap {
namespace {

// Reading a page's accessed bit can take 20 µs, and a worker has other guests' prefetches to load.
// So a job reads this many at a time, and ends after this long.
constexpr uint32_t kAccessedBitsAtOnce = 64;
constexpr Duration kMaxScanJobTime = 300us;

}  // namespace

// A guest that is far from having to evict, or is growing into a loan, is spared the minor faults.
bool AccessTracker::is_due() const {
  return frames_.limit() < frames_.pages() && frames_.held() > frames_.limit() / 2 &&
         !frames_.refaults().is_growing() && frames_.resident_set().wants_scan();
}

Task<> AccessTracker::scan_loop() {
  for (;;) {
    while (!is_due()) co_await due_.wait();
    co_await scan(frames_.resident_set().next_scan());
  }
}

Task<> AccessTracker::sample_loop() {
  co_await loop_.sleep(tuning::kTimeToBoot);
  for (;;) {
    for (const PageRange piece : meter_.pieces()) co_await scan(piece);
    meter_.begin_window();
    const Time began = loop_.now();
    for (size_t step = 0; step < TouchCurve::kAges.size(); ++step) {
      co_await loop_.sleep(
          std::max<Duration>(began + TouchCurve::kAges.at(step) - loop_.now(), 0s));
      for (const PageRange piece : meter_.pieces()) co_await read(piece);
      meter_.end_step(step);
    }
  }
}

// The estimate may be an hour old, and misses show at once that it is too low.
void AccessTracker::describe(pb::GuestMemoryStatus& status) const {
  const std::optional<uint32_t> needed = meter_.needed_pages();
  if (needed && status.working_set_bytes() <= status.held_bytes())
    status.set_working_set_bytes(std::min(*needed * kPageSize, status.held_bytes()));
}

Task<> AccessTracker::scan(PageRange pages) {
  const bool is_huge = frames_.huge_ranges().is_huge(pages.first);
  const std::vector<bool> touched = co_await read(pages);
  if (is_huge) {
    const PageRange range = frames_.huge_ranges().range_around(pages.first);
    co_await workers_.offload([&] { memory_.split(range); });
  }
  frames_.huge_ranges().on_split(pages.first);
  const BlockUse use = frames_.on_scanned(pages, touched);
  bool is_marked = false;
  if (memory_.has_accessed_bits() && use == BlockUse::in_use && !is_huge)
    co_await workers_.offload([&] { is_marked = memory_.mark_idle(pages, touched); });
  if (is_marked) {
    frames_.resident_set().on_marked_idle(pages);
    co_return;
  }
  const auto touched_pages = static_cast<uint32_t>(std::ranges::count(touched, true));
  if (touched_pages > 0 || memory_.has_accessed_bits()) memory_.unmap(pages);
  frames_.refaults().on_scan(touched_pages);
}

// Reading a page table takes a lock of the guest's, so it is left to a worker. Only the waits for
// that worker and for the loop show a lack of cores.
Task<std::vector<bool>> AccessTracker::read(PageRange pages) {
  const uint32_t most = memory_.has_accessed_bits() ? kAccessedBitsAtOnce : pages.count;
  std::vector<bool> touched;
  for (PageRange part{pages.first, 0}; part.end() < pages.end();) {
    const PageNo first = part.end();
    const Time began = loop_.now();
    Duration worked{};
    co_await workers_.offload([&] {
      for (const Time started = loop_.now(); part.end() < pages.end() && worked < kMaxScanJobTime;
           worked = loop_.now() - started) {
        part = {part.end(), std::min(pages.end() - part.end(), most)};
        std::ranges::copy(memory_.touched(part), std::back_inserter(touched));
      }
    });
    prefetch_price_.note_work(part.end() - first, loop_.now() - began - worked);
  }
  meter_.on_scan(pages, touched);
  co_return touched;
}

}  // namespace tierswap
