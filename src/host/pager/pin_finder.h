// Finds the pages of one guest's memfd that something has pinned. LinuxGuestMemory owns it, and any
// thread may call it.
//
// A pin, such as that of another process's process_vm_writev(), lets a store past write protection
// at any later time. A protected page can get no new pin for writing without a fault, so it is safe
// once it has been seen without one. So a caller protects a page, then asks, and only then reads
// it.
#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "attach/memfd.h"
#include "host/pager/pin_search.h"

namespace tierswap {

class PinFinder {
 public:
  // Both outlive it. Every punch holds `punching`.
  PinFinder(const Fd& memory, std::mutex& punching) : memory_(memory), punching_(punching) {}

  // Those of the pages that may be pinned: all, if there is no search. Both lists are in order.
  std::vector<PageNo> find(std::span<const PageNo> pages) const;

 private:
  std::vector<PageNo> find_by_counting(std::span<const PageNo> pages) const;
  std::vector<PageNo> find_by_moving(std::span<const PageNo> pages) const;
  std::vector<PageNo> move_those_of_one_node(std::span<const PageNo> pages,
                                             std::vector<PageNo>& pinned) const;

  const Fd& memory_;
  std::mutex& punching_;
  const PinSearch& search_ = PinSearch::of_this_process();
};

}  // namespace tierswap
