// Reads from the kernel which pages of one guest's RAM have been touched. LinuxGuestMemory owns it,
// and any thread may call it.
//
// A page that is not mapped has not been touched since it was unmapped. A kernel with idle page
// tracking can also mark a mapped page as idle, which clears its accessed bits in every page table,
// KVM's included. The next touch then shows, and costs the guest no fault. See journal/2690.
//
// All of this is a hint. A frame may change hands between two calls, and is then marked in vain.
// The kernel holds a reference to each frame while it looks at it. A search for pins may take that
// for a pin, which cancels one eviction, and can never hide one.
#pragma once

#include <atomic>
#include <vector>

#include "base/ids.h"
#include "io/linux/fd.h"

namespace tierswap {

class PageUse {
 public:
  // See "Idle Page Tracking" and "Examining Process Page Tables" in Linux's admin guide.
  struct Files {
    // `process` is the guest's folder in /proc. Those that cannot be opened stay closed.
    static Files of(const Fd& process);

    Fd page_table;
    Fd idle_bitmap;
    Fd frame_flags;
  };

  // `address` is that of the guest's first page.
  PageUse(Files files, uint64_t address, uint32_t pages);

  bool can_read_page_table() const { return bool(files_.page_table); }
  bool has_accessed_bits() const { return files_.idle_bitmap && files_.frame_flags; }

  bool is_any_mapped(PageRange pages) const { return !mapped_pages(pages).empty(); }

  // These two implement GuestMemory's.
  std::vector<bool> touched(PageRange pages) const;
  bool mark_idle(PageRange pages, const std::vector<bool>& which);

 private:
  struct MappedPage {
    uint64_t frame;  // Zero if the daemon may not know it.
    uint32_t index;  // In the range.
  };

  std::vector<MappedPage> mapped_pages(PageRange pages) const;
  bool is_in_huge_page(uint64_t frame) const;

  const Files files_;
  const uint64_t address_;
  // For each range of a huge page's size: whether this has ever marked a page in it. A storm fills
  // other ranges, and has no time to read their bits.
  std::vector<std::atomic<bool>> has_marks_;
};

}  // namespace tierswap
