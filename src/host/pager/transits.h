// The pages that are being installed or discarded, among the guest's notes. Only those can be
// flagged as present while they are holes, so only there can the next daemon meet a stray under a
// flag. Any thread may call it. See journal/bugs/3857.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>

#include "base/ids.h"

namespace tierswap {

class Transits {
 public:
  static constexpr uint64_t kOffset = 2048;  // In the notes' first page.

  // Returns what to give to end(). There are more slots than a guest has threads that serve it, but
  // it may have overwritten them, which harms only itself.
  size_t begin(PageRange pages) {
    size_t slot = pages.first % kSlots;
    for (size_t tries = 0; tries < kSlots; ++tries, slot = (slot + 1) % kSlots) {
      uint64_t vacant = 0;
      if (slots_[slot].compare_exchange_strong(vacant, std::bit_cast<uint64_t>(pages))) break;
    }
    return slot;
  }
  void end(size_t slot) { slots_[slot].store(0, std::memory_order_release); }

  bool includes(PageNo page) const {
    return std::ranges::any_of(slots_, [page](const std::atomic<uint64_t>& slot) {
      return std::bit_cast<PageRange>(slot.load()).contains(page);
    });
  }
  void clear() { std::ranges::fill(slots_, 0); }

 private:
  static constexpr size_t kSlots = 128;

  std::array<std::atomic<uint64_t>, kSlots> slots_;
};

}  // namespace tierswap
