// Frees stored copies that nobody will read: those of freed pages, of an earlier guest, and those
// that a resident page has left behind. This only returns space. What a page reads as was settled
// by its saved mark, so no guest waits for it and a crash may cut it short anywhere.
#pragma once

#include <set>

#include "host/pager/frames.h"
#include "io/signal.h"

namespace tierswap {

class StaleCopyCollector {
 public:
  StaleCopyCollector(const Paging& paging, Frames& frames);

  // These pages may have such copies.
  void look_at(PageRange pages);

  // Gives up the copies of some resident pages, to make room within the quota.
  void shed_spare_copies();

 private:
  bool is_garbage(PageNo page) const;
  Task<> run();
  void sweep(uint32_t chunk);
  Task<> free(PageRange pages);

  const Paging& paging_;
  Frames& frames_;
  std::set<uint32_t> chunks_;  // To look at.
  std::set<uint32_t> postponed_;
  PageNo shed_cursor_ = 0;
  Signal work_;
  Scope tasks_;
};

}  // namespace tierswap
