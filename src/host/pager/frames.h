// Which pages of a guest take up host memory, and the only place where that changes.
//
//   absent -> resident -> outgoing -> leaving -> absent
//
// An outgoing page turns resident again if the guest stores to it or it cannot be saved. A free
// makes a page absent, except a leaving one, which nothing may fill until its discard is over.
//
// Invariants: every page that is not absent holds a frame. Only absent and leaving pages are marked
// as saved. A page is lent exactly while it is resident and has an origin.
#pragma once

#include <optional>

#include "host/pager/paging.h"

namespace tierswap {

enum class PageState : uint8_t { absent, resident, outgoing, leaving };

// The stored copy that a page was installed from.
struct Origin {
  Version version = Version::none;
  Fingerprint fingerprint{};
};

class Frames {
 public:
  explicit Frames(const Paging& paging);
  ~Frames();

  // Takes over what an earlier pager left. Its pages may have changed, so none has an origin.
  void adopt_present_pages();

  ResidentSet& resident_set() { return *resident_; }
  PageState state(PageNo page) const { return pages_[page].state; }
  // Negative only if the guest came with more than its limit.
  int64_t vacant() const { return int64_t{paging_.resident_limit} - taken_; }
  // Such a guest gets one frame back for every two that it gives up, so it runs while it shrinks.
  // That ends once the discards under way may have brought it within the limit.
  bool can_serve_fault() const {
    return vacant() > 0 || (vacant() + leaving_ < 0 && given_up_ >= 2);
  }
  uint32_t absent() const { return pages_.size() - taken_; }

  void arrive(PageNo page, Need need, const Origin& origin);
  // Up to `count` resident pages, in page order, now outgoing and claimed.
  std::vector<PageNo> choose_victims(uint32_t count);
  void keep(PageNo page);
  void begin_leaving(PageNo page, bool saved);
  void vacate(PageNo page);

  const Origin& origin(PageNo page) const { return origins_[page]; }
  bool has_origin(PageNo page) const { return origins_[page].version != Version::none; }
  void forget_origin(PageNo page);

  // Overlapping changes to a stored page have no order, so whoever makes one claims the page.
  bool is_claimed(PageNo page) const { return pages_[page].claimed; }
  void set_claimed(PageNo page, bool claimed) { pages_[page].claimed = claimed; }

 private:
  struct Page {
    PageState state : 2 = PageState::absent;
    bool claimed : 1 = false;
  };

  void begin_outgoing(PageNo page);

  const Paging& paging_;
  std::vector<Page> pages_;
  std::vector<Origin> origins_;
  std::unique_ptr<ResidentSet> resident_;
  uint32_t taken_ = 0;
  uint32_t leaving_ = 0;
  uint32_t given_up_ = 0;  // While over the limit.
};

}  // namespace tierswap
