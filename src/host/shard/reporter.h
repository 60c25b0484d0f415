// Puts a shard's figures together for its operator, and keeps track of which troubles are recent.
#pragma once

#include "host/shard/admission.h"

namespace tierswap {

class Reporter {
 public:
  Reporter(Machine machine, const ShardStats& stats, const Journal& journal);

  // Of a shard that serves.
  pb::ShardStatus status(Tiers tiers, const PoolLinks& links, const Admission& admission) const;

 private:
  void add_tiers(Tiers tiers, const PoolLinks& links, pb::ShardStatus& status) const;
  void add_counts(pb::ShardStatus& status) const;
  pb::Troubles recent() const;

  uint64_t nvm_bytes_;
  const ShardStats& stats_;
  const Journal& journal_;
  WindowedCounter refused_;
  WindowedCounter lost_reads_;
  WindowedCounter corruptions_;
  WindowedCounter pingpong_;
  WindowedCounter written_;
};

}  // namespace tierswap
