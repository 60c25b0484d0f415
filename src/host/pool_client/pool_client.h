// A shard's side of the pool, under one epoch.
#pragma once

#include "host/pool_client/inventory_reconciler.h"
#include "host/pool_client/pool_reader.h"

namespace tierswap {

// These parts start work as soon as they are constructed, and delete what the segment table does
// not list. So a recovery must have finished filling the table first.
struct PoolClient {
  // For `dead_below`, see InventoryReconciler.
  PoolClient(Loop& loop, PoolLinks& links, Index& index, Histogram& grant_latency,
             uint64_t& corrupt_reads, uint64_t segment_bytes, uint64_t reservation_bytes,
             bool overbooks, std::function<Serial()> dead_below)
      : credit(loop, links, grant_latency, segment_bytes, reservation_bytes, overbooks),
        room(loop, links),
        uploader(loop, links, credit, room, index.segments()),
        reconciler(loop, links, room, uploader, index.segments(), std::move(dead_below)),
        reader(loop, links, index.segments(), corrupt_reads) {}

  CreditManager credit;
  PoolRoom room;
  Uploader uploader;
  InventoryReconciler reconciler;
  PoolReader reader;
};

}  // namespace tierswap
