// Gives the pool nodes of a local cluster some cores to themselves, as they would have on machines
// of their own. It belongs to the thread that starts the cluster.
#pragma once

#include <sched.h>

#include <optional>

#include "base/result.h"

namespace tierswap {

class PoolCores {
 public:
  // Takes the last `count` of the calling thread's cores from it, and so from every thread and
  // process that it starts afterwards. With a count of zero all share every core.
  static Result<PoolCores> set_aside(uint32_t count);

  // For a node's process, just before its program starts.
  void enter(const std::string& node) const;

 private:
  std::optional<cpu_set_t> cores_;
};

}  // namespace tierswap
