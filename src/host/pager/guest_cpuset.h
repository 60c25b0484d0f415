// The NUMA nodes to which a cpuset confines one guest's process. The daemon's threads make that
// guest's pages, and Linux heeds only their own cpuset. PagePlacer owns it, and any thread
// may call it. See journal/bugs/2422.
#pragma once

#include <filesystem>
#include <mutex>

#include "base/units.h"
#include "host/pager/numa.h"
#include "io/linux/fd.h"

namespace tierswap {

// Given its folder in /proc. Empty if it may use every node that the daemon may. It fails as
// read_kernel_file() does.
Result<NodeSet> confining_cpuset_of(const std::filesystem::path& process);

class GuestCpuset {
 public:
  explicit GuestCpuset(const Fd& process) : process_(process) {}  // Its folder in /proc.

  // If they cannot be read, the last reading stands.
  NodeSet confining_nodes();

 private:
  const Fd& process_;
  std::mutex turn_;
  Time next_read_;
  NodeSet nodes_;
};

}  // namespace tierswap
