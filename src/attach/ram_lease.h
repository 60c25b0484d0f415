// A write lease on the RAM's file, which makes any other open() of it wait. It spares the guest the
// cost of minor faults for as long as no stranger can map that file: see host/pager/remapper.h and
// journal/3501. PagedMemory owns it.
//
// Invariant: the RAM has this lease, or is registered for minor faults. Linux ends a lease 45 s
// after an open(), so both the guest and its daemon look out for one. Registering cannot be undone.
#pragma once

#include <thread>

#include "attach/userfaultfd.h"

namespace tierswap {

// The same file, opened anew: Linux grants no lease on the descriptor that memfd_create() returns.
// Where it cannot be opened, that one comes back.
Fd make_leasable(Fd memfd);
// False from the moment that somebody tries to open the file.
bool has_lease(const Fd& memory);
// Registers the RAM for minor faults, and only if that succeeds lets any opener go on.
bool end_lease(const Fd& memory, const Userfaultfd& faults);

class RamLease {
 public:
  // Both outlive it. It takes none if it cannot, and the daemon then registers at once.
  RamLease(const Fd& memory, const Userfaultfd& faults);
  RamLease(const RamLease&) = delete;
  ~RamLease();  // No page may be swapped out, unless the guest is done with its memory.

 private:
  const Fd& memory_;
  std::jthread watcher_;
};

}  // namespace tierswap
