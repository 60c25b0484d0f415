#include "host/pager/unmap_backoff.h"

#include <algorithm>

#include "host/pager/tuning.h"
#include "base/trial.h"

namespace tierswap {

UnmapBackoff::UnmapBackoff(uint32_t pages, std::function<bool(PageNo)> is_resident)
    : pages_(pages, (tuning::kMaxBackoffLevel + 1) * kLastValues - 1),
      is_resident_(std::move(is_resident)) {}

UnmapBackoff::Page UnmapBackoff::get(PageNo page) const {
  return {pages_[page] / kLastValues, static_cast<Last>(pages_[page] % kLastValues)};
}

void UnmapBackoff::set(PageNo page, Page state) {
  pages_.set(page, state.level * kLastValues + std::to_underlying(state.last));
}

UnmapBackoff::Scan UnmapBackoff::scan(PageRange block, const std::vector<bool>& mapped,
                                      bool is_huge) {
  if (block.first <= std::exchange(last_block_, block.first)) ++round_;
  const bool cooled = has_cooled(block, mapped);
  static const uint32_t first_level = trial::env("TRIAL_BACK") ?: 99;
  Scan scan{.used = mapped};
  std::vector<bool> due(block.count);
  for (uint32_t i = 0; i < block.count; ++i) {
    const PageNo number = block.first + i;
    Page page = get(number);
    if (cooled && page.was_left_mapped()) {
      scan.used[i] = false;
      page.level = 0;
    } else if (mapped[i] && !page.was_left_mapped()) {
      ++scan.newly_mapped;
    }
    if (!mapped[i]) {
      page.level -= std::min(page.level, 1U);
    } else if (page.last != Last::skipped) {
      page.level = std::min(page.level + 1, tuning::kMaxBackoffLevel);
    }
    page.last = !mapped[i] && is_resident_(number) ? Last::found_unused : Last::skipped;
    set(number, page);
    const uint32_t slice = is_huge ? 0 : (i << tuning::kMaxBackoffLevel) / block.count;
    const uint32_t period = page.level < first_level ? 1 : 1U << page.level;
    due[i] = mapped[i] && (round_ + block.first / block.count + slice) % period == 0;
  }
  if (is_huge && std::ranges::count(due, true) > 0) due = mapped;
  scan.to_unmap = unmap(block, mapped, due);
  return scan;
}

bool UnmapBackoff::has_cooled(PageRange block, const std::vector<bool>& mapped) const {
  uint32_t tested = 0;
  uint32_t unused = 0;
  for (uint32_t i = 0; i < block.count; ++i) {
    const Page page = get(block.first + i);
    if (page.last != Last::unmapped || page.level == 0) continue;
    ++tested;
    if (!mapped[i]) ++unused;
  }
  return tested >= tuning::kMinTestedHotPages && unused >= tuning::kCooledShare * tested;
}

std::vector<PageRange> UnmapBackoff::unmap(PageRange block, const std::vector<bool>& mapped,
                                           const std::vector<bool>& due) {
  std::vector<PageRange> ranges;
  bool can_extend = false;
  for (uint32_t i = 0; i < block.count; ++i) {
    const PageNo page = block.first + i;
    if (due[i]) {
      set(page, {get(page).level, Last::unmapped});
      if (!can_extend) ranges.push_back({page, 0});
      ranges.back().count = page + 1 - ranges.back().first;
    }
    if (mapped[i]) can_extend = due[i];
  }
  return ranges;
}

}  // namespace tierswap
