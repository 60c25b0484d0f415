// A pool node: its segment store and the capacity manager in front of it. This class only puts the
// parts together and starts them in order.
#pragma once

#include "base/task.h"
#include "format/status.pb.h"
#include "io/machine.h"

namespace tierswap {

struct PoolNodeOptions {
  std::string cluster;  // The cluster's name, which marks its disks.
  PoolNodeId id{};
  std::string listen;
  std::string advertise;  // The address that others dial.
};

class PoolNode {
 public:
  PoolNode(Machine machine, PoolNodeOptions options);
  ~PoolNode();

  // Recovers, joins the pool, and returns when answering. Fails only on what an operator must mend.
  Task<Result<>> start();

  pb::PoolNodeStatus status() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tierswap
