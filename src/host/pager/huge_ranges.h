// Knows which ranges of a guest's memory are huge pages, and which to consider next. A range is
// *whole* while all of its pages are resident. Frames owns it, and only the loop may use it.
//
// A whole range in small pages is offered after a tick or two. Each time that it stays small, it
// waits twice as long, so cold memory is seldom looked at.
#pragma once

#include <vector>

#include "base/ids.h"

namespace tierswap {

class HugeRanges {
 public:
  // With a `range_pages` of zero there are no ranges.
  HugeRanges(uint32_t pages, uint32_t range_pages);

  void on_resident(PageNo page);
  void on_resident(PageRange pages);
  void on_not_resident(PageNo page);
  // Its range is in small pages now, or is about to be.
  void on_split(PageNo page);
  void on_collapsed(PageRange range);

  PageRange range_around(PageNo page) const { return {page - page % range_pages_, range_pages_}; }
  bool is_whole(PageRange range) const;
  bool is_huge(PageNo page) const;
  uint32_t huge_pages() const { return huge_ranges_ * range_pages_; }

  // Returns the whole ranges in small pages whose wait has ended.
  std::vector<PageRange> tick();

 private:
  struct Range {
    uint16_t resident = 0;
    uint16_t ticks_waited = 0;  // Since it became whole, or was split.
    bool is_huge = false;
  };

  const uint32_t range_pages_;
  std::vector<Range> ranges_;  // The last has the pages that are left over, and is never whole.
  uint32_t huge_ranges_ = 0;
};

}  // namespace tierswap
