// Keeps the commit counter of a shard's disk recorded on the pool nodes, as DiskCheck does in the
// registry. A shard that has rebooted asks both, so either is enough to expose an old disk.
//
// The same request carries the shard's epoch, so it also fences every earlier run of the shard.
#pragma once

#include "host/pool_client/pool_links.h"

namespace tierswap {

class ProgressRecorder {
 public:
  struct Disk {
    std::function<CommitCounter()> counter;
    std::function<CommitCounter()> counter_in_registry;
    std::function<void(CommitCounter)> on_outrun;  // A pool node knows of this later counter.
  };

  ProgressRecorder(Loop& loop, PoolLinks& links, Disk disk);

  // Returns once a majority of the members is fenced, and knows of no later counter than the
  // disk's.
  Task<> fence_majority();

  // Returns once the present counter is in the registry or on a majority of the members. From then
  // on no daemon can start from an earlier copy of this disk, and none has done so before.
  // False if that has not happened by the deadline.
  Task<bool> record(Time deadline);

 private:
  struct Node {
    CommitCounter recorded;
    uint64_t connection = 0;  // On a later one, the node may have a new disk.
    bool is_caught_up = false;
    bool is_sending = false;
  };

  Task<> tick_loop();
  Task<> reconnect_loop();
  Task<> send(Link link);
  CommitCounter request_recording();
  bool majority_has(CommitCounter counter, bool only_caught_up);

  Loop& loop_;
  PoolLinks& links_;
  Disk disk_;
  CommitCounter wanted_;
  std::map<PoolNodeId, Node> nodes_;
  Signal recorded_;
  Scope scope_;
};

}  // namespace tierswap
