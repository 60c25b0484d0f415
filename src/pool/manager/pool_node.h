// A pool node: its segment store and the capacity manager in front of it. This class only puts the
// parts together and starts them in order.
#pragma once

#include "base/task.h"
#include "format/messages.pb.h"
#include "io/machine.h"

namespace tierswap {

struct PoolNodeOptions {
  std::string cluster;  // The cluster's name, which marks its disks.
  PoolNodeId id{};
  std::string listen;
  std::string advertise;  // The address that others dial.
  // How long a node may be unreachable before its segments are copied elsewhere. Longer than a
  // restart.
  Duration repair_after = 10s;
  Duration scrub_rest = 60s;                         // Before each pass over the disk.
  uint64_t least_copy_bytes_per_second = 64 * kMiB;  // A large disk is repaired faster.
};

class PoolNode {
 public:
  PoolNode(Machine machine, PoolNodeOptions options);
  ~PoolNode();

  // Recovers, joins the pool, and returns when answering. Fails only on what an operator must mend.
  Task<Result<>> start();

  // May be called at any time.
  pb::PoolNodeStatus status() const;
  pb::HostUsage usage_of(uint32_t host) const;  // Only once it has started.

 private:
  struct Parts;

  Task<pb::Reply> answer(std::string caller, pb::Request request);

  std::unique_ptr<Parts> parts_;
};

}  // namespace tierswap
