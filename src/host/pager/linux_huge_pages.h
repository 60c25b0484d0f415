// Makes and splits the huge pages of one guest's memfd. LinuxGuestMemory owns it, and any thread
// may call it. A range is the pages of one huge page.
//
// Every step is a system call of the daemon's, so none is still under way when a later daemon has
// taken the host's lock. See journal/450.
#pragma once

#include <atomic>

#include "attach/userfaultfd.h"

namespace tierswap {

class LinuxHugePages {
 public:
  // Among the guest's notes: a range that may not be registered with its userfaultfd.
  struct Note {
    uint32_t range_plus_one;
  };

  // The first three outlive it.
  LinuxHugePages(const Fd& memory, const Userfaultfd& faults, Note& note, pid_t guest);

  // Whether this guest can have any, and if not, why.
  const Result<>& support() const { return support_; }

  // All of the range must be present and unprotected, and stay so. It fails with `conflict` while
  // another guest has its turn. Call finish_collapse() next, whatever the result.
  Result<> collapse(PageRange range);
  // Also for one that the last daemon left unfinished. No hole may be made until it has succeeded.
  Result<> finish_collapse();

  // Whether the range is now in small pages. Nothing may make a hole in it meanwhile.
  [[nodiscard]] bool split(PageRange range) const;

 private:
  Result<> check_support() const;
  bool advise_guest(PageRange pages, int advice) const;
  bool is_small_or_split_alias(PageRange range) const;

  const Fd& memory_;
  const Userfaultfd& faults_;
  std::atomic_ref<uint32_t> unregistered_;
  Fd guest_;
  Result<> support_;
};

}  // namespace tierswap
