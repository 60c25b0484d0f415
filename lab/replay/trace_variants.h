// What a scenario can derive from a trace, so that one recording serves several kinds of guest.
#pragma once

#include "replay/trace.h"

namespace tierswap {

std::vector<PageNo> shuffled_pages(PageRange pages, uint64_t seed);

// Renumbers a guest's `pages` at random. A guest that has been up for months has no large free
// blocks left, so pages that are neighbours in a program are not neighbours in the guest's memory.
Trace scattered(Trace trace, uint32_t pages, uint64_t seed);

// Adds a backup at the start of each `period`: every page of the trace is read, in order, at an
// even rate for `length`. Both are in trace time, and `length` is at most `period`.
Trace with_backups(const Trace& trace, Duration period, Duration length);

// Returns a guest's `pages`, the least recently used first, as they would be at the trace time
// `at`. A trace that `loops` has done so for ever. The pages that it has not used come first, by
// number.
std::vector<PageNo> pages_by_recency(const Trace& trace, uint32_t pages, Duration at,
                                     bool loops = true);

}  // namespace tierswap
