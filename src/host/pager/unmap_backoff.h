// Chooses which pages a scan unmaps. To unmap a page that is in use costs the guest a minor fault,
// and tells little if it was in use the last times too. So a page that is found in use again and
// again is left mapped for most scans, and counts as used meanwhile. See journal/451.
//
// The slices of a block take turns at being unmapped, so each scan tests some of the hot pages. If
// most of those have gone cold, the others are taken to have done so too.
//
// It does no I/O, and the offline model uses it too. It takes half a byte for each page.
#pragma once

#include <functional>
#include <vector>

#include "base/ids.h"
#include "base/packed_array.h"

namespace tierswap {

class UnmapBackoff {
 public:
  struct Scan {
    std::vector<bool> used;
    uint32_t newly_mapped = 0;  // By minor faults and by arrivals.
    // As few ranges as possible, since each can cost a TLB shootdown.
    std::vector<PageRange> to_unmap;
  };

  UnmapBackoff(uint32_t pages, std::function<bool(PageNo)> is_resident);

  // Blocks are scanned in address order, round and round. All of a huge page is unmapped, or none.
  Scan scan(PageRange block, const std::vector<bool>& mapped, bool is_huge);

 private:
  // What a page's last scan did. It skips one that is absent, or is to stay mapped.
  enum class Last : uint8_t { skipped, unmapped, found_unused };
  static constexpr uint32_t kLastValues = 3;

  struct Page {
    uint32_t level = 0;  // It rises with each use that is seen, and falls with each scan without.
    Last last = Last::skipped;

    bool was_left_mapped() const { return last == Last::skipped && level > 0; }
  };

  Page get(PageNo page) const;
  void set(PageNo page, Page state);
  bool has_cooled(PageRange block, const std::vector<bool>& mapped) const;
  std::vector<PageRange> unmap(PageRange block, const std::vector<bool>& mapped,
                               const std::vector<bool>& due);

  PackedArray pages_;
  std::function<bool(PageNo)> is_resident_;
  uint32_t round_ = 0;
  PageNo last_block_ = 0;
};

}  // namespace tierswap
