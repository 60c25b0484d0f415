// Tracks which pages of a guest take up a frame of host memory, and is the only place where that
// changes. It belongs to one pager. A page goes through these states:
//
//   absent -> arriving (a thread is loading it) ------------> resident
//          -> fetching (the loop is loading it, or waits) -> resident
//   resident -> outgoing (protected, being saved) -> leaving (being discarded) -> absent
//   absent -> streamed (see streamer.h) -> absent or resident
//
// An arriving page that cannot be read directly turns fetching. An outgoing page turns resident
// again if the guest stores to it or it cannot be saved. A free makes a page leave at once. A
// leaving page turns resident again if it is in a huge page that cannot be split.
//
// Any thread may take an absent page, and so becomes the only one that may install it. Every other
// change is the loop's. So a page stays arriving, although it may be installed and in use, until
// the loop has heard of that.
//
// Invariants: a page holds a frame unless it is absent or fetching. A resident or
// outgoing page has its saved bit clear. A page's version is noted before that bit is set, and both
// before the page is discarded. The swap cache counts a page as resident exactly while it is
// resident here and has an origin. The pages of a range that is being collapsed stay resident.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "base/zeroed_array.h"
#include "host/pager/huge_ranges.h"
#include "host/pager/origins.h"
#include "host/placement/prepaged_pages.h"
#include "host/placement/refault_meter.h"
#include "host/swap/backend.h"
#include "io/guest_memory.h"

namespace tierswap {

// Joins consecutive pages into ranges, since a system call costs far more than a page within it.
std::vector<PageRange> runs_of(std::span<const PageNo> sorted);

enum class PageState : uint8_t {
  absent,
  arriving,
  fetching,
  resident,
  outgoing,
  leaving,
  streamed
};

class Frames {
 public:
  Frames(GuestMemory& memory, SwapCache& cache, const Backpressure& backpressure,
         std::unique_ptr<ResidentSet> resident, uint32_t limit);

  // ---- For any thread.

  uint32_t pages() const { return pages_; }
  PageState state(PageNo page) const { return states_[page]; }
  // Negative only while the guest is above a limit that has been lowered, or has an overdraft.
  int64_t vacant() const { return vacant_; }
  // Takes an absent page and a frame for it, if more than `reserve` frames are vacant.
  bool try_begin_arriving(PageNo page, int64_t reserve);

  // Takes over the pages that an earlier pager left, before any other change. They may have
  // changed, so they have no origin. They cannot be victims until they have been ranked.
  void adopt(PageRange pages);

  // ---- For the loop.

  ResidentSet& resident_set() { return *resident_; }
  RefaultMeter& refaults() { return refaults_; }
  HugeRanges& huge_ranges() { return huge_ranges_; }
  uint64_t arrivals() const { return arrivals_; }
  // Of those, the ones with nothing stored. What arrives while pages stream is a copy, not growth.
  uint64_t first_touches() const { return first_touches_; }
  uint32_t limit() const { return limit_; }
  uint32_t held() const { return limit_ - vacant_; }
  // The limit, or for a guest above it, what it holds and what it has earned back by shrinking.
  int64_t most_held() const;
  void set_limit(uint32_t limit);
  // Lowers the limit by up to `frames` that are vacant, so that no fault has to wait for that.
  void give_up(int64_t frames);

  void rank_adopted(PageNo page);
  bool try_begin_fetching(PageNo page);
  void fetch_instead(PageNo arriving);
  void cancel_fetching(PageNo page);
  // For a fetching page. It succeeds if more than `reserve` frames are vacant. A guest above its
  // limit also gets one frame back for every two that it gives up, so it runs while it shrinks.
  // One whose pages cannot be evicted at all gets a frame for each fault, while there are spare
  // ones.
  bool try_take_frame(int64_t reserve);
  void set_spare(int64_t frames);  // How many more such a guest may take beyond its limit.
  // For a guest whose frames are all pinned. Its next faults get frames beyond its limit.
  void allow_overdraft(int64_t most = INT64_MAX);
  bool has_overdraft() const { return overdraft_ > 0; }
  // How far beyond, at most. Zero once it is within its limit again.
  int64_t allowed_excess() const { return allowed_excess_; }
  void return_frame() { ++vacant_; }
  // For an arriving page, or a fetching one that has got its frame.
  void arrive(PageNo page, Need need, const Origin& origin, Duration took);

  // The *window* is the frames that are set aside for streamed pages. It grows only by vacant ones.
  uint32_t window() const { return window_; }
  void resize_window(uint32_t frames);
  bool try_begin_streaming(PageNo page) { return try_leave_absent(page, PageState::streamed); }
  void end_streaming(PageNo page) { states_[page] = PageState::absent; }
  void keep_streamed(PageNo page);  // Its frame leaves the window.

  // For a guest that arrives. Resident pages that were cold on its last host are the next victims,
  // and make way ahead of need for the hot pages that are still to come.
  void note_cold(PageNo page);
  uint32_t cold_pages() const { return cold_.size(); }
  void expect_hot(uint32_t pages) { expected_hot_ = pages; }
  void note_hot() { expected_hot_ -= expected_hot_ > 0; }
  uint32_t expected_hot() const { return expected_hot_; }
  bool is_shedding_cold() const { return window_ > 0 && !cold_.empty(); }

  BlockUse on_scanned(PageRange pages, const std::vector<bool>& touched);
  // Such a page seems touched whether or not it has been used.
  bool is_newly_prepaged(PageNo page) const { return prepaged_.is_new(page); }

  // Up to `count` resident pages, in page order, now outgoing and claimed.
  std::vector<PageNo> choose_victims(uint32_t count);
  // Both cancel an eviction, so that the page is resident again. The first is for a page that has
  // not been protected, and so keeps its origin.
  void spare(PageNo page);
  void keep(PageNo page);
  // `saved` is the version that holds its contents durably, or none if it is to read as zeros.
  void begin_leaving(PageNo page, Version saved);
  // Wakes a leaving page once it has left, so that the guest faults on the hole.
  void wake_when_left(PageNo page) { to_wake_.insert(page); }
  void vacate(PageNo page);
  void stay(PageNo page);  // For a leaving page that could not be discarded.

  // One range at a time, if all of it is resident. None of it may begin leaving until the end.
  bool try_begin_collapse(PageRange range);
  void end_collapse() { collapsing_ = {}; }
  bool is_collapsing(PageNo page) const { return collapsing_.contains(page); }

  Origin origin(PageNo page) const { return origins_.get(page); }
  bool has_origin(PageNo page) const { return origins_.contains(page); }
  void forget_origin(PageNo page);

  // Overlapping changes to a stored page have no order, so a task claims the page before it makes
  // one.
  bool is_claimed(PageNo page) const { return claimed_[page]; }
  void set_claimed(PageNo page, bool claimed) { claimed_[page] = claimed; }

 private:
  bool try_take_vacant(int64_t reserve);
  int64_t take_vacant_up_to(int64_t frames);
  bool try_leave_absent(PageNo page, PageState next);
  void make_resident(PageNo page, Need need);
  std::optional<PageNo> next_victim();
  void begin_outgoing(PageNo page);

  GuestMemory& memory_;
  SwapCache& cache_;
  const Backpressure& backpressure_;
  const uint32_t pages_;
  ZeroedArray<std::atomic<PageState>> states_;
  std::atomic<int64_t> vacant_;
  std::atomic<uint32_t> arriving_ = 0;

  uint32_t limit_;
  Origins origins_;
  std::vector<bool> claimed_;
  std::unique_ptr<ResidentSet> resident_;
  PrepagedPages prepaged_{pages_};  // Those are resident, but not in that set.
  RefaultMeter refaults_{pages_};
  HugeRanges huge_ranges_{pages_, memory_.pages_per_huge_page().value_or(0)};
  PageRange collapsing_;
  uint64_t arrivals_ = 0;
  uint64_t first_touches_ = 0;
  std::set<PageNo> to_wake_;
  uint32_t leaving_ = 0;
  uint32_t window_ = 0;
  // A page is in it at most once, so no batch has it twice. It may have been freed since.
  std::deque<PageNo> cold_;
  std::vector<bool> is_in_cold_;
  uint32_t expected_hot_ = 0;
  int64_t allowed_excess_ = 0;
  int64_t spare_ = 0;           // Beyond the overdraft.
  int64_t overdraft_ = 0;       // The frames that it may still take.
  int64_t shrink_credits_ = 0;  // Frames lost while above the limit, less two for each one gained.
};

}  // namespace tierswap
