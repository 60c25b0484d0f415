// Tracks which pages of a guest take up a frame of host memory, and is the only place where that
// changes. It belongs to one pager, on that pager's loop. A page goes through these states:
//
//   absent -> resident -> outgoing (protected, being saved) -> leaving (being discarded) -> absent
//
// An outgoing page turns resident again if the guest stores to it or it cannot be saved. A free
// makes a page absent, except a leaving one, which nothing may fill until its discard is over.
//
// Invariants: every page that is not absent holds a frame. Only absent and leaving pages have their
// saved bit set. The swap cache counts a page as resident exactly while it is resident here and has
// an origin.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "host/pager/fingerprint.h"
#include "host/swap/backend.h"
#include "io/guest_memory.h"
#include "io/loop.h"

namespace tierswap {

// Joins consecutive pages into ranges, since a system call costs far more than a page within it.
std::vector<PageRange> runs_of(std::span<const PageNo> sorted);

enum class PageState : uint8_t { absent, resident, outgoing, leaving };

// The stored copy that a page was installed from.
struct Origin {
  Version version = Version::none;
  Fingerprint fingerprint{};
};

class Frames {
 public:
  Frames(Loop& loop, GuestMemory& memory, SwapCache& cache, const Backpressure& backpressure,
         std::unique_ptr<ResidentSet> resident, uint32_t limit);
  ~Frames();

  // Takes over what an earlier pager left. Its pages may have changed, so none has an origin.
  void adopt_present_pages();

  ResidentSet& resident_set() { return *resident_; }
  uint32_t pages() const { return pages_.size(); }
  uint32_t limit() const { return limit_; }
  PageState state(PageNo page) const { return pages_[page].state; }
  // Negative only if the guest was above its limit when this pager took over.
  int64_t vacant() const { return int64_t{limit_} - taken_; }
  // Such a guest gets one frame back for every two that it gives up, so it runs while it shrinks.
  // That ends once the discards under way may have brought it within the limit.
  bool can_serve_fault() const {
    return vacant() > 0 || (vacant() + leaving_ < 0 && shrink_credits_ >= 2);
  }
  uint32_t absent() const { return pages_.size() - taken_; }

  void arrive(PageNo page, Need need, const Origin& origin);
  // Up to `count` resident pages, in page order, now outgoing and claimed.
  std::vector<PageNo> choose_victims(uint32_t count);
  void keep(PageNo page);  // Cancels an eviction: the page is resident again.
  void begin_leaving(PageNo page, bool saved);
  void vacate(PageNo page);

  const Origin& origin(PageNo page) const { return origins_[page]; }
  bool has_origin(PageNo page) const { return origins_[page].version != Version::none; }
  void forget_origin(PageNo page);

  // Overlapping changes to a stored page have no order, so a task claims the page before it makes
  // one.
  bool is_claimed(PageNo page) const { return pages_[page].claimed; }
  void set_claimed(PageNo page, bool claimed) { pages_[page].claimed = claimed; }

 private:
  struct Page {
    PageState state : 2 = PageState::absent;
    bool claimed : 1 = false;
  };

  void begin_outgoing(PageNo page);

  Loop& loop_;
  GuestMemory& memory_;
  SwapCache& cache_;
  const Backpressure& backpressure_;
  uint32_t limit_;
  std::vector<Page> pages_;
  std::vector<Origin> origins_;
  std::unique_ptr<ResidentSet> resident_;
  uint32_t taken_ = 0;
  uint32_t leaving_ = 0;
  uint32_t shrink_credits_ = 0;  // Frames lost while above the limit, less two for each one gained.
};

}  // namespace tierswap
