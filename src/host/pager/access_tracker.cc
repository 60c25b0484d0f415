#include "host/pager/access_tracker.h"

#include <algorithm>

#include "base/trial.h"

namespace tierswap {

// A guest that is far from having to evict, or is growing into a loan, is spared the minor faults.
bool AccessTracker::is_due() const {
  return frames_.limit() < frames_.pages() && frames_.held() > frames_.limit() / 2 &&
         !frames_.refaults().is_growing() && frames_.resident_set().wants_scan();
}

// Reading a page table takes a lock of the guest's, so it is left to a worker.
Task<> AccessTracker::scan_loop() {
  const bool is_blind = is_on_trial("no-tracking");
  const bool finds_changes = is_on_trial("find-changes");
  for (;;) {
    while (!is_due()) co_await due_.wait();
    const PageRange pages = frames_.resident_set().next_scan();
    if (is_blind) {
      frames_.resident_set().on_scanned(pages, std::vector<bool>(pages.count));
      co_await loop_.yield();
      continue;
    }
    std::vector<bool> mapped;
    const Time began = loop_.now();
    co_await workers_.offload([&] { mapped = memory_.mapped(pages); });
    prefetch_price_.note_work(pages.count, loop_.now() - began);
    const auto mapped_pages = static_cast<uint32_t>(std::ranges::count(mapped, true));
    if (mapped_pages > 0) memory_.unmap(pages);
    frames_.refaults().on_scan(mapped_pages);
    frames_.resident_set().on_scanned(pages, mapped);
    if (finds_changes) co_await free_outdated_copies(pages, mapped);
  }
}

// The cleaner cannot tell a copy that may save a write from one whose page has changed. This frees
// the second kind, so that the first lasts longer. Forgetting an origin wrongly costs only a write.
Task<> AccessTracker::free_outdated_copies(PageRange pages, const std::vector<bool>& mapped) {
  const auto has_copy = [this](PageNo page) {
    return frames_.state(page) == PageState::resident && !frames_.is_claimed(page) &&
           frames_.origin(page).version != Version::none;
  };
  std::vector<PageNo> touched;
  for (uint32_t i = 0; i < pages.count; ++i) {
    if (mapped[i] && has_copy(pages.first + i)) touched.push_back(pages.first + i);
  }
  if (touched.empty()) co_return;
  std::vector<Fingerprint> found;
  co_await workers_.offload([&] {
    for (const PageNo page : touched) found.push_back(fingerprinter_.of(memory_.read({page, 1})));
  });
  for (size_t i = 0; i < touched.size(); ++i) {
    const PageNo page = touched[i];
    if (!has_copy(page) || frames_.origin(page).fingerprint == found[i]) continue;
    frames_.forget_origin(page);
    collector_.check_page(page);
  }
}

}  // namespace tierswap
