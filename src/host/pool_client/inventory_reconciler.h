// Compares each pool node's list of this shard's segments with the segment table, after every
// reconnection and at intervals. That corrects the hints of which nodes hold each segment, and
// deletes segments that an outage or an old disk has left behind. The reconciler belongs to the
// shard's loop.
#pragma once

#include "host/pool_client/uploader.h"

namespace tierswap {

class InventoryReconciler {
 public:
  // A segment that is named below `dead_below()`, and that the table lacks, is garbage.
  InventoryReconciler(Loop& loop, PoolLinks& links, const PoolRoom& room, Uploader& uploader,
                      SegmentTable& segments, std::function<Serial()> dead_below);

 private:
  struct Round {
    uint64_t connection = 0;
    Time began;
    Time next;
    bool under_way = false;
  };

  Task<> reconcile_loop();
  Task<> reconcile(Link link);
  void compare(PoolNodeId node, Serial after, const pb::Segments& list, Serial horizon);

  Loop& loop_;
  PoolLinks& links_;
  const PoolRoom& room_;
  Uploader& uploader_;
  SegmentTable& segments_;
  std::function<Serial()> dead_below_;
  std::map<PoolNodeId, Round> rounds_;
  Scope scope_;
};

}  // namespace tierswap
