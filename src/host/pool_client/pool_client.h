// A shard's side of the pool, under one epoch.
#pragma once

#include "host/pool_client/inventory_reconciler.h"
#include "host/pool_client/pool_reader.h"

namespace tierswap {

// The parts that change the pool. They go by the segment table, so they start only once it is
// whole.
struct PoolClient {
  PoolClient(Loop& loop, PoolLinks& links, ProgressRecorder& progress, Index& index, Stage& stage,
             ShardStats& stats, uint64_t segment_bytes, uint64_t floor_bytes, bool overbooks)
      : credit(loop, links, stats, segment_bytes, floor_bytes, overbooks),
        room(loop, links),
        uploader(loop, links, credit, room, index.segments()),
        catalog(loop, links, uploader, index.segments(), stage, progress),
        surveyor(loop, links, room, uploader, catalog, index.segments()),
        reader(loop, links, index.segments(), stats) {}

  CreditKeeper credit;
  PoolRoom room;
  Uploader uploader;
  CatalogKeeper catalog;
  Surveyor surveyor;
  PoolReader reader;
};

}  // namespace tierswap
