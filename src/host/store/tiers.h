// What the parts that read, write and move pages all work on. The shard owns it all.
#pragma once

#include "host/pool_client/pool_client.h"
#include "host/store/dram_tier.h"
#include "host/store/local_log.h"
#include "host/swap/eviction_backlog.h"

namespace tierswap {

struct Tiers {
  Loop& loop;
  Index& index;
  IndexWriter& index_writer;
  DramTier& dram;
  LocalLog& local;
  PoolClient& pool;
  ShardStats& stats;
  EvictionBacklog& backlog;
};

}  // namespace tierswap
