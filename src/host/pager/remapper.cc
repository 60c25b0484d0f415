#include "host/pager/remapper.h"

#include "host/pager/page_words.h"
#include "host/pager/tuning.h"

namespace tierswap {

void Remapper::before_protecting(PageRange pages) {
  set(&Flags::is_protected, pages, true);
  const std::scoped_lock wait(mapping_);
}

void Remapper::before_discarding(PageRange pages) {
  set(&Flags::is_installed, pages, false);
  const std::scoped_lock wait(mapping_);
}

Remapper::Outcome Remapper::map(PageNo page, const std::function<void()>& announce) {
  if (may_map(page)) announce();  // That may move this thread, which no eviction should wait for.
  const std::scoped_lock lock(mapping_);
  if (!has(&Flags::is_installed, page)) return Outcome::is_hole;
  if (has(&Flags::is_protected, page)) return Outcome::is_protected;
  const Result<> mapped = faults_.map_present(pages_to_map(page));
  // Such a page is never evicted. Only Linux's own fault tells the guest of its memory error.
  if (failed_with(mapped, Code::lost)) faults_.set_registered({page, 1}, false);
  if (!mapped) faults_.wake({page, 1});
  return Outcome::woken;
}

// A sweep, as by a migration, would cost one fault for each page. Those that are mapped ahead of it
// seem to have been touched, so they are only a part of those that it has passed.
PageRange Remapper::pages_to_map(PageNo faulted) {
  if (faulted != sweep_.end()) sweep_ = {faulted, 0};
  const uint32_t most = std::min({1 + sweep_.count / tuning::kSweptPagesPerPageMappedAhead,
                                  tuning::kMaxPagesMappedAtOnce, faults_.pages() - faulted});
  PageRange pages{faulted, 1};
  while (pages.count < most && may_map(pages.end())) ++pages.count;
  sweep_.count += pages.count;
  return pages;
}

void Remapper::set(std::atomic<uint64_t> Flags::* flag, PageRange pages, bool value) {
  for_each_word(pages, [&](PageNo first, uint64_t bits) {
    std::atomic<uint64_t>& word = flags_[first / 64].*flag;
    value ? word.fetch_or(bits) : word.fetch_and(~bits);
  });
}

bool Remapper::may_map(PageNo page) const {
  return has(&Flags::is_installed, page) && !has(&Flags::is_protected, page);
}

bool Remapper::has(std::atomic<uint64_t> Flags::* flag, PageNo page) const {
  return (flags_[page / 64].*flag & bit_of_page(page)) != 0;
}

}  // namespace tierswap
