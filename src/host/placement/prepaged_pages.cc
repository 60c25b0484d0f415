#include "host/placement/prepaged_pages.h"

namespace tierswap {

void PrepagedPages::insert(PageNo page) {
  if (!is_listed_[page]) by_arrival_.push_back(page);
  is_listed_[page] = holds_[page] = is_new_[page] = true;
}

void PrepagedPages::erase(PageNo page) { holds_[page] = is_new_[page] = false; }

std::optional<PageNo> PrepagedPages::evict() {
  while (!by_arrival_.empty()) {
    const PageNo page = by_arrival_.back();
    by_arrival_.pop_back();
    is_listed_[page] = false;
    if (!holds_[page]) continue;
    holds_[page] = false;
    return page;
  }
  by_arrival_.shrink_to_fit();
  return std::nullopt;
}

std::vector<PageNo> PrepagedPages::on_scanned(PageRange pages, const std::vector<bool>& touched) {
  std::vector<PageNo> used;
  if (by_arrival_.empty()) return used;
  for (PageNo page = pages.first; page < pages.end(); ++page) {
    if (!holds_[page]) continue;
    if (touched[page - pages.first] && !is_new_[page]) {
      holds_[page] = false;
      used.push_back(page);
    }
    is_new_[page] = false;
  }
  return used;
}

}  // namespace tierswap
