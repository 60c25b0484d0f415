// Makes and splits the huge pages of one guest's memfd. LinuxGuestMemory owns it, and any thread
// may call it. A range is the pages of one huge page.
//
// Every step is a system call of the daemon's, so none is still under way when a later daemon has
// taken the host's lock. See journal/450.
#pragma once

#include <atomic>
#include <functional>

#include "attach/userfaultfd.h"
#include "host/pager/page_holder.h"

namespace tierswap {

class LinuxHugePages {
 public:
  // Among the guest's notes: a range that may not be registered with its userfaultfd.
  struct Note {
    uint32_t range_plus_one;
  };

  // All of them outlive it. `guest` is a pidfd.
  LinuxHugePages(const Fd& memory, const Userfaultfd& faults, Note& note, const Fd& guest);

  // Whether this guest can have any, and if not, why.
  const Result<>& support() const { return support_; }

  // All of the range must be present and unprotected, and stay so. It fails with `conflict` while
  // another guest has its turn. Call finish_collapse() next, whatever the result.
  Result<> collapse(PageRange range);
  // Also for one that the last daemon left unfinished. No hole may be made until it has succeeded.
  Result<> finish_collapse();

  // Splits the range, and runs `action` while not even khugepaged can collapse it. False, with
  // nothing run, if it cannot be split. `present` is one of its pages. One thread at a time may
  // call this, and only `action` may make a hole in the range meanwhile.
  [[nodiscard]] bool while_split(PageRange range, PageNo present,
                                 const std::function<void()>& action) const;
  bool can_split() const { return holder_.works(); }

 private:
  enum class PageSize : uint8_t { unknown, small, huge };

  Result<> check_support() const;
  bool advise_guest(PageRange pages, int advice) const;
  PageSize counted_size(PageRange range) const;
  bool is_small(PageRange range) const;
  void try_split(PageRange range) const;

  const Fd& memory_;
  const Userfaultfd& faults_;
  std::atomic_ref<uint32_t> unregistered_;
  const Fd& guest_;
  PageHolder holder_{memory_};
  bool may_have_any_;  // Even if this daemon can make none.
  Result<> support_;
};

}  // namespace tierswap
