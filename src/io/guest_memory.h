// The interface to one guest's RAM, as its pager sees it. Each page is a hole, present, or present
// and protected. A guest that touches a hole, or stores to a protected page, waits until that page
// is woken and then tries again. All of this outlives the daemon, including the `saved` flags.
//
// It belongs to the pager's loop, but the calls marked "any thread" may be offloaded. Ranges lie
// within the memory. Once the guest has gone, every call is harmless.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"

namespace tierswap {

enum class Fault : uint8_t { read_hole, write_hole, write_protected };

class GuestMemory {
 public:
  // Called from the loop, never from inside a call below.
  class Observer {
   public:
    virtual ~Observer() = default;

    // Once for each wait, so not again for a later observer until the page is woken. It may be
    // stale: the page may have been installed, unprotected or discarded since.
    virtual void on_fault(PageNo page, Fault fault) = 0;

    // The guest is freeing the pages, and waits while nobody observes. They are already holes with
    // `saved` clear, even if the daemon dies now. The guest discards them once more, at some later
    // instant, before its free returns.
    virtual void on_free(PageRange pages) = 0;
  };

  virtual ~GuestMemory() = default;

  virtual uint32_t pages() const = 0;
  virtual void observe(Observer* observer) = 0;  // Null stops it.

  virtual std::vector<PageRange> present() const = 0;
  virtual bool is_present(PageNo page) const = 0;

  // From the start of a free until shortly after on_free(), the memory is busy: the next three
  // calls then do nothing, or only a part, and must be repeated later. It is also busy for a moment
  // when the guest unmaps pages with MADV_DONTNEED, which changes nothing and is not reported.

  // Fills holes with whole pages, writable, and wakes them. Returns how many, which is fewer than
  // all only when busy. Fails if the first is not a hole.
  virtual Result<uint32_t> install(PageNo first, ByteView contents) = 0;
  [[nodiscard]] virtual bool protect(PageRange pages) = 0;    // Any thread. False when busy.
  [[nodiscard]] virtual bool unprotect(PageRange pages) = 0;  // Wakes them. False when busy.

  virtual void wake(PageRange pages) = 0;
  virtual Bytes read(PageRange pages) const = 0;  // Any thread. A hole reads as zeros, and stays.
  virtual void discard(PageRange pages) = 0;      // Any thread. Makes holes, and wakes nobody.

  // One flag a page, for the pager's use, clear in a new guest: "this page, if it is a hole, is
  // in the swap space". A hole without it is zeros, whatever the swap space holds.
  virtual bool is_saved(PageNo page) const = 0;
  virtual void set_saved(PageNo page, bool saved) = 0;

  // Whether the page was touched since the last call for it, if the guest shares that.
  virtual bool has_accessed_bits() const = 0;
  virtual bool take_accessed(PageNo page) = 0;

  // Tells the guest why it cannot go on. The observer gets no further calls.
  virtual void stop(Error reason) = 0;
};

}  // namespace tierswap
