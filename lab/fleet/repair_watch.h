// Polls some pool nodes from a thread of its own, to time the repair after another one is lost.
// Make it only after the last fork.
#pragma once

#include <thread>

#include "admin/admin.h"
#include "fleet/phases.h"

namespace tierswap {

class RepairWatch {
 public:
  explicit RepairWatch(std::unique_ptr<Admin> admin);

  // Stops polling. Lists the nodes that have copied segments while they held some only copies.
  std::vector<Finish> finish();

 private:
  struct Node {
    std::optional<double> began;  // The first of the answers in a row that showed only copies.
    double last_idle = 0;         // The last of those before it had copied anything.
    uint64_t copied_before = 0;
    std::optional<Finish> repair;  // The one in which it copied most.
    uint64_t most_copied = 0;
  };

  void take(uint32_t id, const pb::PoolNodeStatus& status);

  const std::unique_ptr<Admin> admin_;
  std::map<uint32_t, Node> nodes_;
  std::jthread thread_;
};

}  // namespace tierswap
