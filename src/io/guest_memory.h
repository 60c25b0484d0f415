// The interface to one guest's RAM, as its pager sees it. Each page is a hole, present, or present
// and protected. A guest that touches a hole, or stores to a protected page, waits until that page
// is woken and then tries again. All of this outlives the daemon, including the pager's notes.
//
// Only the pager changes which pages are present. Any thread may make the calls that are not marked
// for the loop. Ranges lie within the memory. Once the guest has gone, every call is harmless.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"
#include "base/units.h"
#include "io/fault_step.h"
#include "io/loop.h"

namespace tierswap {

// It may be stale: the page may have been installed, unprotected or discarded since.
struct Fault {
  enum class Kind : uint8_t { read_hole, write_hole, write_protected };

  PageNo page = 0;
  Kind kind = Kind::read_hole;
  bool is_bulk = false;  // The pager sets this; see GuestMemory::is_bulk().
  int32_t thread = 0;
};

// Which guest a VM's stored pages belong to, and how far they have come. See SwapCache.
struct GuestClaim {
  uint64_t guest = 0;  // Random. Zero in a new guest.
  uint64_t signature = 0;
  uint64_t swap_outs = 0;
};

class GuestMemory {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;

    // Called on the guest's own fault thread, never on two threads at once, but possibly again
    // while a call waits for a read. Each wait is reported once, so not again to a later observer
    // until the page is woken. The observer runs `prepare` before it installs a page. That takes
    // microseconds, so it is best run during the page's read.
    virtual void on_faults(std::span<const Fault> faults, Callback prepare) = 0;
  };

  virtual ~GuestMemory() = default;

  virtual uint32_t pages() const = 0;
  // For the loop. It returns once the last observer's call has ended. Null stops the reports.
  virtual void observe(Observer* observer) = 0;
  // For the loop. It stops the reports without waiting, and is true once the last call has ended.
  virtual bool try_end_reports() {
    observe(nullptr);
    return true;
  }

  // Whether the hypervisor seems to have taken the fault while it copies the memory, as for a
  // migration. The observer asks once for each fault, in order.
  virtual bool is_bulk(const Fault& fault) = 0;

  // For the loop. The guest asks for one range at a time to be freed, and waits until it is told
  // that those pages read as zeros. It asks each new pager again until then.
  virtual Task<PageRange> next_free() = 0;
  virtual void finish_free() = 0;

  // For a new pager, before any other change: the pages that it takes over.
  virtual std::vector<PageRange> present() = 0;
  virtual bool is_present(PageNo page) const = 0;
  // A stranger's read can put pages of zeros into holes. The guest never sees those, but they take
  // up memory until they are dropped. The first call is cheap, and says whether more pages are
  // present than the guest has frames. The second is slow.
  virtual bool look_for_strays(uint32_t /*frames*/) { return false; }
  virtual void drop_strays() {}

  // For the observer: it will install these holes within microseconds, and without sleeping. A part
  // of their wake-up is then done now.
  virtual void announce(PageRange /*pages*/) {}
  // Fills holes with whole pages, writable, and wakes them. After a failure the guest cannot go on.
  virtual Result<> install(PageNo first, ByteView contents) = 0;
  virtual Result<> install_protected(PageNo first,
                                     ByteView contents) = 0;  // No store gets in first.
  [[nodiscard]] virtual bool protect(PageRange pages) = 0;    // False if the kernel could not.
  virtual void unprotect(PageRange pages) = 0;                // Wakes them.
  virtual void wake(PageRange pages) = 0;
  // False if every page would count as pinned. It never changes.
  virtual bool can_evict() const { return true; }
  // Those of the protected pages that may still change, because something pinned them earlier.
  // Both lists are in order. A call can take milliseconds, however few the pages.
  virtual std::vector<PageNo> pinned(std::span<const PageNo> /*pages*/) { return {}; }
  // A hole reads as zeros, and stays. It stops short at a page with a hardware memory error.
  virtual Bytes read(PageRange pages) const = 0;
  // Makes holes, and wakes nobody. It returns the pages that are still present, in order, because
  // they are in a huge page that cannot be split now. Those that are not saved have become zeros.
  [[nodiscard]] virtual std::vector<PageNo> discard(PageRange pages) = 0;

  // An aligned range of this many pages can become one huge page. An error says why none can.
  // All of a huge page is mapped at once. Protecting or discarding a part of it splits it.
  virtual Result<uint32_t> pages_per_huge_page() const = 0;
  // Every page of the range must be present and unprotected until this returns, which takes about a
  // millisecond. It fails with `conflict` if it is another guest's turn.
  virtual Result<> collapse(PageRange range) = 0;
  virtual bool split(PageRange range) = 0;  // Whether the range is in small pages now.

  // One flag a page, for the pager's use, clear in a new guest: "this page, if it is a hole, is
  // in the swap space". A hole without it is zeros, whatever the swap space holds.
  virtual bool is_saved(PageNo page) const = 0;
  virtual void set_saved(PageNo page, bool saved) = 0;
  virtual void clear_saved(PageRange pages) {
    for (PageNo page = pages.first; page < pages.end(); ++page) set_saved(page, false);
  }
  // The version as which a page was last saved, or none. See host/pager/page_versions.h.
  virtual Version noted_version(PageNo page) const = 0;
  virtual void note_version(PageNo page, Version version) = 0;
  // Whether each saved page has had its version noted. False in a new guest.
  virtual bool has_all_versions() const = 0;
  virtual void note_all_versions() = 0;

  // For the loop. The resident limit in force, as a note for the next pager. None in a new guest.
  virtual std::optional<uint32_t> noted_limit() const = 0;
  virtual void note_limit(uint32_t pages) = 0;
  // For the loop. Likewise, the guest's claim to the stored pages.
  virtual GuestClaim noted_claim() const = 0;
  virtual void note_claim(GuestClaim claim) = 0;

  // Which pages have been touched since they came in, were unmapped or were marked idle. All of
  // these calls are only hints: the guest may unmap late or never, and where its page table cannot
  // be read nothing is touched.
  virtual std::vector<bool> touched(PageRange pages) const = 0;
  // For the loop. A present page keeps its contents, and is mapped again at the next touch. The
  // observer may hear of that if the page is protected, and then as of a store.
  virtual void unmap(PageRange pages) = 0;
  virtual bool has_accessed_bits() const = 0;  // It never changes.
  // Clears those bits, and leaves the pages mapped. False if it could not.
  virtual bool mark_idle(PageRange pages, const std::vector<bool>& which) = 0;

  // A step in serving a fault begins now. Nothing depends on it but measurements.
  virtual void stamp(FaultStep /*step*/) {}

  // For the loop. Tells the guest why it cannot go on, and ends the reports of faults.
  virtual void stop(Error reason) = 0;
};

}  // namespace tierswap
