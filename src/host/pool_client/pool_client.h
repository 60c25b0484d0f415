// A shard's side of the pool, under one epoch.
#pragma once

#include "host/pool_client/inventory_reconciler.h"
#include "host/pool_client/pool_reader.h"

namespace tierswap {

// These parts start work as soon as they are constructed, and delete what the segment table does
// not list. So a recovery must have finished filling the table first.
struct PoolClient {
  PoolClient(Loop& loop, RollbackMarker& marker, PoolLinks& links, ProgressRecorder& progress,
             Index& index, IndexWriter& index_writer, Histogram& grant_latency,
             uint64_t& corrupt_reads, uint64_t segment_bytes, uint64_t reservation_bytes,
             bool overbooks, uint32_t catalog_part_segments)
      : credit(loop, links, grant_latency, segment_bytes, reservation_bytes, overbooks),
        room(loop, links),
        uploader(loop, links, credit, room, index.segments()),
        catalog(loop, links, uploader, index, index_writer, progress, marker.unlisted(),
                catalog_part_segments),
        reconciler(loop, links, room, uploader, catalog, index.segments()),
        reader(loop, links, index.segments(), corrupt_reads) {}

  CreditManager credit;
  PoolRoom room;
  Uploader uploader;
  CatalogPublisher catalog;
  InventoryReconciler reconciler;
  PoolReader reader;
};

}  // namespace tierswap
