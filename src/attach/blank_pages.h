// Lets a migration leave out the *blank* pages of a paged memory: those that are neither present
// nor saved, because they are untouched, freed or evicted as zeros. The target must be known to
// have zeros there too. Any thread of the guest may call it, also while the daemon is down.
#pragma once

#include <functional>

#include "attach/paged_memory.h"

namespace tierswap {

// A migration whose log of stores is on, and that has yet to send its first page.
struct PagesToSend {
  // It may also forget that the guest has stored to them, up to the moment that it returns.
  std::function<void(std::span<char>)> remove;
  std::function<void(std::span<char>)> add;
};

bool is_all_blank(const PagedMemory& memory);
void leave_out_blank_pages(const PagedMemory& memory, const PagesToSend& migration);

}  // namespace tierswap
