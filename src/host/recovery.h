// Rebuilds the index of a shard that has lost its disk: its VMs from the registry, and their pages
// from the pool's highest catalog. Every other page of theirs is lost.
#pragma once

#include "host/pool/pool_reader.h"

namespace tierswap {

// Returns once a recovery has a chance: all pool nodes but one can be reached. Changes nothing.
Task<> await_pool(Machine machine);

class Recovery {
 public:
  // `waiting_for` is kept up to date, for the operator.
  Recovery(Machine machine, PoolLinks& links, Index& index, Stage& stage, ShardStats& stats,
           std::string& waiting_for);

  // The index must be empty. What is adopted may be served only after it has been published.
  Task<> run();

  // Instead, for a disk that is whole but may be a copy. Returns once no earlier epoch can write a
  // catalog, which it needs before it may delete anything.
  Task<> fence();

 private:
  Task<std::vector<pb::VmSpec>> read_vms();
  Task<pb::Catalog> find_catalog();
  Task<std::vector<pb::Reply>> fence_nodes();
  Task<std::optional<pb::Catalog>> poll_nodes();
  Task<Done> adopt(const pb::Catalog::Segment& listed);
  Task<> fit_quotas();

  Loop& loop_;
  Registry registry_;
  PoolLinks& links_;
  Index& index_;
  Stage& stage_;
  PoolReader reader_;
  std::string& waiting_for_;
};

}  // namespace tierswap
