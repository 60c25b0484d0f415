#include "host/pager/huge_ranges.h"

#include <algorithm>
#include <bit>

#include "host/pager/tuning.h"

namespace tierswap {

HugeRanges::HugeRanges(uint32_t pages, uint32_t range_pages)
    : range_pages_(range_pages == 0 ? UINT32_MAX : range_pages),
      ranges_(pages / range_pages_ + 1) {}

void HugeRanges::on_resident(PageNo page) { ++ranges_[page / range_pages_].resident; }

void HugeRanges::on_resident(PageRange pages) {
  for (uint32_t number = pages.first / range_pages_; pages.count > 0; ++number) {
    const uint32_t count = std::min(pages.count, range_pages_ - pages.first % range_pages_);
    ranges_[number].resident += count;
    pages = {pages.first + count, pages.count - count};
  }
}

void HugeRanges::on_not_resident(PageNo page) {
  Range& range = ranges_[page / range_pages_];
  --range.resident;
  range.ticks_waited = 0;
}

void HugeRanges::on_split(PageNo page) {
  Range& range = ranges_[page / range_pages_];
  if (std::exchange(range.is_huge, false)) --huge_ranges_;
  range.ticks_waited = 0;
}

void HugeRanges::on_collapsed(PageRange range) {
  if (!std::exchange(ranges_[range.first / range_pages_].is_huge, true)) ++huge_ranges_;
}

bool HugeRanges::is_whole(PageRange range) const {
  return ranges_[range.first / range_pages_].resident == range_pages_;
}

bool HugeRanges::is_huge(PageNo page) const { return ranges_[page / range_pages_].is_huge; }

std::vector<PageRange> HugeRanges::tick() {
  std::vector<PageRange> due;
  for (uint32_t number = 0; number < ranges_.size(); ++number) {
    Range& range = ranges_[number];
    if (range.is_huge || range.resident != range_pages_) continue;
    const uint16_t waited = range.ticks_waited++;
    if (std::has_single_bit(waited) || (waited > 0 && waited % tuning::kMaxCollapseWaitTicks == 0))
      due.push_back({number * range_pages_, range_pages_});
  }
  return due;
}

}  // namespace tierswap
