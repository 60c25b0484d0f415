// The NUMA nodes that one guest's pages must come from, as enclosures. Any thread may call it, and
// it may outlive the guest.
#pragma once

#include <sys/types.h>

#include "attach/memfd.h"
#include "host/pager/guest_cpuset.h"
#include "host/swap/enclosure.h"

namespace tierswap {

class GuestNodes {
 public:
  GuestNodes(pid_t process, const Fd& memory, uint64_t bytes);

  // One for each set of nodes that a part of its RAM is bound to, since Linux kills a process when
  // those are full. Its cpuset gives way instead, and so bounds only loans. None on a machine with
  // one node.
  Result<std::vector<Enclosure>> enclosures();

 private:
  Fd process_;  // Its folder in /proc.
  GuestCpuset cpuset_{process_};
  Mapping memory_;  // It is never touched, and only shows the file's policies.
};

}  // namespace tierswap
