// A guest and the simplest pager for it, in one: it evicts by CLOCK, in small batches, and
// checks every page that it gets back. It stands in for the real pager so that the number of pages
// which must be stored is exact, and so that the figures are those of storage alone.
#pragma once

#include <deque>

#include "host/swap/backend.h"
#include "io/signal.h"
#include "sim/space/drawn_scenario.h"

namespace tierswap::sim {

struct PagingStats {
  uint64_t dirty_pages = 0;    // Swapped out after the guest had written to them.
  uint64_t written_pages = 0;  // Those, and the unchanged ones whose copy had been dropped.
  uint64_t swap_ins = 0;
  uint64_t refused = 0;
  Duration waited{};
  Duration longest_wait{};
};

class PagingGuest {
 public:
  PagingGuest(Loop& loop, Random& random, const MemoryBackend& backend, const DrawnGuest& drawn,
              PageSizes sizes, PagingStats& stats);

  // Writes every page once.
  Task<> warm();
  // Follows its pattern until it is cancelled.
  Task<> work();
  // Counts a wait that has not ended.
  void note_open_wait();

 private:
  struct Page {
    ContentId content = kZeros;
    Version version = Version::none;  // Of the stored copy, while the page is unchanged.
    bool is_resident = false;
    bool is_referenced = false;
    bool is_leaving = false;
  };

  Task<> touch(AccessPattern::Touch touch);
  Task<> fault(PageNo number, Need need);
  void keep_frames_vacant();
  Task<> evict(PageNo number);

  Loop& loop_;
  Random& random_;
  MemoryBackend backend_;
  DrawnGuest drawn_;
  PageSizes sizes_;
  PagingStats& stats_;
  std::vector<Page> pages_;
  std::deque<PageNo> clock_;  // The resident pages that are not leaving.
  uint32_t leaving_ = 0;
  std::optional<Time> waiting_since_;
  Signal left_{loop_};
  Scope evictions_;
};

}  // namespace tierswap::sim
