// Assembles a shard's status for its operator, and keeps the counts of recent failures and writes.
// The shard owns one, and only the shard's loop may use it.
#pragma once

#include "host/shard/admission.h"
#include "host/shard/tuning.h"
#include "io/hang_watch.h"

namespace tierswap {

class Reporter {
 public:
  Reporter(Machine machine, const ShardStats& stats, const Journal& journal, Index& index,
           const DramTier& dram, const LocalLog& local);

  // Of a shard that serves. These two parts exist only once it has started.
  pb::ShardStatus status(const PoolLinks& links, const Admission& admission) const;

 private:
  void add_tiers(const PoolLinks& links, pb::ShardStatus& status) const;
  void add_counts(pb::ShardStatus& status) const;
  pb::RecentCounters recent() const;

  Loop& loop_;
  uint64_t nvm_bytes_;
  const ShardStats& stats_;
  const Journal& journal_;
  Index& index_;
  const DramTier& dram_;
  const LocalLog& local_;
  HangWatch hangs_{loop_, tuning::kHostDiskHangsAfter};
  WindowedCounter refused_;
  WindowedCounter lost_reads_;
  WindowedCounter corruptions_;
  WindowedCounter pingpong_;
  WindowedCounter written_;
};

}  // namespace tierswap
