// Asks each pool node what it holds of this shard's, whenever it reconnects and now and then. That
// refreshes the hints of who holds what, and finds garbage that an outage or an old disk left
// behind.
#pragma once

#include "host/pool_client/catalog_publisher.h"

namespace tierswap {

class InventoryReconciler {
 public:
  InventoryReconciler(Loop& loop, PoolLinks& links, const PoolRoom& room, Uploader& uploader,
                      CatalogPublisher& catalog, SegmentTable& segments);

 private:
  struct Visit {
    uint64_t connection = 0;
    Time began;
    Time next;
    bool under_way = false;
  };

  Task<> keep_surveying();
  Task<> survey(Link link);
  void update_hints(PoolNodeId node, const std::set<Serial>& held, Serial horizon);

  Loop& loop_;
  PoolLinks& links_;
  const PoolRoom& room_;
  Uploader& uploader_;
  CatalogPublisher& catalog_;
  SegmentTable& segments_;
  std::map<PoolNodeId, Visit> visits_;
  Scope scope_;
};

}  // namespace tierswap
