// A checksum of which pages a guest has saved, and as which versions. It lies in the notes of a
// guest whose versions are kept in a file. If that file is lost, it proves whether the versions
// that the host has stored are the same ones. One thread at a time may use it.
//
// It must change together with a page's saved flag, although the daemon can die at any instant. So
// it names the page that was the last to change, and counts that by its flag.
#pragma once

#include <array>
#include <atomic>

#include "base/ids.h"
#include "format/checksum.h"
#include "format/plain.h"

namespace tierswap {

class VersionSum {
 public:
  static uint64_t term_of(PageNo page, Version version) {
    return checksum(view_of(std::array<uint64_t, 2>{page, std::to_underlying(version)}));
  }

  // The sum of the saved pages' terms. `is_saved` may be asked about any number.
  uint64_t get(auto is_saved) const {
    const Slot now = slots_[current_ % 2];
    return now.of_others + (is_saved(now.page) ? now.of_page : 0);
  }
  void set(uint64_t sum) { publish({.of_others = sum}); }
  // Call it before the page's flag changes, either way.
  void expect_change(PageNo page, Version version, auto is_saved) {
    const uint64_t term = term_of(page, version);
    publish({get(is_saved) - (is_saved(page) ? term : 0), term, page});
  }

 private:
  struct Slot {
    uint64_t of_others = 0;
    uint64_t of_page = 0;
    PageNo page = 0;
  };

  void publish(Slot next) {
    slots_[(current_ + 1) % 2] = next;
    ++std::atomic_ref(current_);
  }

  std::array<Slot, 2> slots_;
  uint64_t current_ = 0;
};

}  // namespace tierswap
