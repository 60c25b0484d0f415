// Finds the pages of one guest's memfd that something has pinned. LinuxGuestMemory owns it, and any
// thread may call it.
//
// A pin, such as that of another process's process_vm_writev(), lets a store past write protection
// at any later time. A protected page can get no new pin for writing without a fault, so it is safe
// once it has been seen without one. There are two ways to see that:
//
// - Its count of references is read. This waits for no other core. See journal/bugs/1595.
// - Where the kernel allows no such BPF program, the page is moved to a new frame, which Linux
//   refuses if it has a pin. This waits for every core. See journal/bugs/1301.
#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "attach/memfd.h"
#include "host/pager/reference_counter.h"

namespace tierswap {

class PinFinder {
 public:
  // Both outlive it. Every punch holds `punching`.
  PinFinder(const Fd& memory, std::mutex& punching);

  // If it has failed, no pin is found. `unreachable` means that a new PinFinder may succeed.
  const Result<>& support() const { return support_; }
  static Result<> check_support();

  // Those of the pages that may be pinned. Both lists are in order.
  std::vector<PageNo> find(std::span<const PageNo> pages) const;

 private:
  Result<> choose_way();
  std::vector<PageNo> find_by_counting(std::span<const PageNo> pages) const;
  std::vector<PageNo> find_by_moving(std::span<const PageNo> pages) const;
  uint64_t frame_at(const void* address) const;  // Zero if it is not known.

  const Fd& memory_;
  std::mutex& punching_;
  const ReferenceCounter* counter_ = nullptr;
  Fd page_table_;  // The daemon's own, if it has no counter.
  Result<> support_;
};

}  // namespace tierswap
