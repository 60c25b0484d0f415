// The NUMA nodes to which a cpuset confines one guest's process. The daemon's threads make that
// guest's pages, and Linux heeds only their own cpuset. LinuxGuestMemory owns it, and any thread
// may call it. See journal/bugs/2422.
#pragma once

#include <mutex>

#include "base/units.h"
#include "host/pager/numa.h"
#include "io/linux/fd.h"

namespace tierswap {

class GuestCpuset {
 public:
  explicit GuestCpuset(const Fd& process) : process_(process) {}  // Its folder in /proc.

  // Empty if the guest may use every node that the daemon may.
  NodeSet confining_nodes();

 private:
  const Fd& process_;
  const bool has_choice_ = nodes_allowed_here().count() > 1;
  std::mutex turn_;
  Time next_read_;
  NodeSet nodes_;
};

}  // namespace tierswap
