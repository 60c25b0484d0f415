// For bitmaps that have one bit for each page, in words of 64.
#pragma once

#include <algorithm>

#include "base/ids.h"

namespace tierswap {

inline uint64_t bit_of_page(PageNo page) { return uint64_t{1} << page % 64; }

// Calls `visit` with the first page of each word that the pages have, and with their bits in it.
void for_each_word(PageRange pages, auto visit) {
  for (PageNo page = pages.first; page < pages.end();) {
    const uint32_t count = std::min(64 - page % 64, pages.end() - page);
    visit(page - page % 64, UINT64_MAX >> (64 - count) << page % 64);
    page += count;
  }
}

}  // namespace tierswap
