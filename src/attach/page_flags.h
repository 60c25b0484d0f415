// The bitmaps in a guest's notes, which follow their first page. Only the daemon writes them.
#pragma once

#include <cstdint>

namespace tierswap::attach {

// Of 64 pages. A fault uses both words, so they share a cache line.
//
// Invariant: a page that is not all zeros has at least one of its bits set at every instant. It is
// saved before it is discarded, and it is installed before it loses its saved bit. A migration
// leaves out pages with neither, so a breach would lose them.
struct PageFlags {
  static constexpr uint32_t kPages = 64;

  uint64_t saved;
  // Set before a page is installed, and cleared after it has been discarded.
  uint64_t may_be_present;
};

}  // namespace tierswap::attach
