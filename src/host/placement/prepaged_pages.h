// The pages that have come into a guest only to fill a loan, and have not been seen in use since.
// Most never will be, so they leave before any page of the guest's ResidentSet, which they join
// once a scan finds them touched. See journal/2960. It belongs to one pager, and does no I/O.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"

namespace tierswap {

class PrepagedPages {
 public:
  explicit PrepagedPages(uint32_t pages) : holds_(pages), is_listed_(pages), is_new_(pages) {}

  void insert(PageNo page);
  void erase(PageNo page);  // It need not be there.
  // Removes the page that came last, since the warmest are prepaged first.
  std::optional<PageNo> evict();

  // Whether it is still mapped by its arrival, and so seems touched although it may be unused. That
  // stays true of a page that evict() has returned, until it is erased.
  bool is_new(PageNo page) const { return is_new_[page]; }
  // Removes and returns those that have been used.
  std::vector<PageNo> on_scanned(PageRange pages, const std::vector<bool>& touched);

 private:
  std::vector<bool> holds_;
  std::vector<PageNo> by_arrival_;  // Erased pages stay in it, but no page is in it twice.
  std::vector<bool> is_listed_;
  std::vector<bool> is_new_;
};

}  // namespace tierswap
