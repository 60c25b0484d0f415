// The way in which this process finds pins, for each guest's PinFinder. The first call chooses it
// for good, and a host daemon makes that call as it starts. Any thread may call it.
//
// - COUNTING reads a page's count of references. It waits for no other core. See journal/bugs/1595.
// - MOVING is for a kernel that allows no such BPF program. It moves the page to a new frame, which
//   Linux refuses if the page has a pin. It waits for every core. See journal/bugs/1301.
// - With NONE, no page is evicted. New guests are refused, and those that run get each page that
//   they touch, beyond their limits. See journal/bugs/2420.
#pragma once

#include <atomic>

#include "format/status.pb.h"
#include "host/pager/reference_counter.h"

namespace tierswap {

class PinSearch {
 public:
  static PinSearch& of_this_process();

  // Fails if a shortage has made the choice. The next process may then have a better way.
  Result<> check_choice() const;
  // If there is no search, pages are evicted all the same, and a pinned store can be lost. That
  // lets a user without root try paged RAM, and gains no speed that counts. Call it before any
  // guest attaches, and only for a trial: see journal/bugs/2420.
  void waive();

  pb::PinSearchStatus::Way way() const { return way_; }
  pb::PinSearchStatus status() const;
  bool can_evict() const { return way_ != pb::PinSearchStatus::NONE; }
  Result<> check_can_evict() const;  // The error is for whoever starts a guest.

  const ReferenceCounter& counter() const { return **counter_; }  // For COUNTING.
  uint64_t frame_at(const void* address) const;  // For MOVING. Zero if it is not known.

 private:
  PinSearch();

  Result<const ReferenceCounter*> counter_;
  Fd page_table_;
  std::atomic<pb::PinSearchStatus::Way> way_ = pb::PinSearchStatus::NONE;
};

}  // namespace tierswap
