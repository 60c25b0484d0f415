// Maps a guest's present pages again after they have been unmapped, and no other page of its file.
// LinuxGuestMemory owns it. The fault thread calls map(), and any thread the rest.
//
// Whoever reads a hole through a second mapping of the RAM's file puts a page of zeros there, a
// *stray*. Linux would map that for the guest unasked, so RAM that a stranger may have opened
// (attach/ram_lease.h) is registered for minor faults. The guest then gets no page but by an
// install or from here. See journal/bugs/3500.
//
// Invariant: a page is mapped only while it is installed and not protected. Mapping it would lift
// its protection, since Linux before 6.4 can only map a page writable.
#pragma once

#include <atomic>
#include <mutex>

#include "attach/userfaultfd.h"
#include "base/zeroed_array.h"

namespace tierswap {

class Remapper {
 public:
  enum class Outcome : uint8_t { woken, is_hole, is_protected };

  explicit Remapper(const Userfaultfd& faults)  // Which outlives it.
      : faults_(faults), flags_(divide_up(faults.pages(), 64)) {}

  // These two return once no mapping of the pages is under way.
  void before_protecting(PageRange pages);
  void before_discarding(PageRange pages);
  void before_unprotecting(PageRange pages) { set(&Flags::is_protected, pages, false); }
  void after_installing(PageRange pages) { set(&Flags::is_installed, pages, true); }

  // For a minor fault. `announce` is called just before the page is mapped.
  Outcome map(PageNo page, const std::function<void()>& announce);

 private:
  struct Flags {  // Of 64 pages.
    std::atomic<uint64_t> is_installed;
    std::atomic<uint64_t> is_protected;
  };

  void set(std::atomic<uint64_t> Flags::* flag, PageRange pages, bool value);
  bool has(std::atomic<uint64_t> Flags::* flag, PageNo page) const;
  bool may_map(PageNo page) const;
  PageRange pages_to_map(PageNo faulted);

  const Userfaultfd& faults_;
  ZeroedArray<Flags> flags_;
  std::mutex mapping_;  // Held from reading a page's flags until it is mapped.
  PageRange sweep_;     // The last pages that were mapped in ascending order.
};

}  // namespace tierswap
