// Finds the pages of one guest's memfd that something has pinned. LinuxGuestMemory owns it, and any
// thread may call it.
//
// A pin, such as that of another process's process_vm_writev(), lets a store past write protection
// at any later time. Linux shows no pins, but it refuses to move a page that has one. So this has
// each page moved to a new frame, and compares the frames' numbers. A protected page that has moved
// had no pin, and can get none for writing without a fault. See journal/bugs/1301.
#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "attach/memfd.h"

namespace tierswap {

class PinFinder {
 public:
  // Both outlive it. Every punch holds `punching`.
  PinFinder(const Fd& memory, std::mutex& punching);

  // If it has failed, no pin is found. `unreachable` means that a new PinFinder may succeed.
  const Result<>& support() const { return support_; }
  static Result<> check_support();

  // Those of the pages that may be pinned. Both lists are in order. It waits for every core.
  std::vector<PageNo> find(std::span<const PageNo> pages) const;

 private:
  Result<> open_page_table();
  uint64_t frame_at(const void* address) const;  // Zero if it is not known.

  const Fd& memory_;
  std::mutex& punching_;
  Fd page_table_;  // The daemon's own.
  Result<> support_;
};

}  // namespace tierswap
