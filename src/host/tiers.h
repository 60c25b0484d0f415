// What the parts that read, write and move pages all work on. The shard owns it all.
#pragma once

#include "host/backlog.h"
#include "host/local/dram_tier.h"
#include "host/local/local_log.h"
#include "host/pool/pool_client.h"

namespace tierswap {

struct Tiers {
  Loop& loop;
  Index& index;
  Stage& stage;
  DramTier& dram;
  LocalLog& local;
  PoolClient& pool;
  ShardStats& stats;
  Backlog& backlog;
};

}  // namespace tierswap
