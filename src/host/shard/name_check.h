// A restored etcd may have forgotten that a name is taken, until each host has written its VMs
// again. For the hosts that have not, this asks the pool, which has their manifests. So a host with
// a pool adds no named VM without it. The admission owns this, on the shard's loop.
#pragma once

#include "host/pool_client/pool_links.h"

namespace tierswap {

class NameCheck {
 public:
  NameCheck(Loop& loop, PoolLinks& links) : loop_(loop), links_(links) {}

  // Fails with `unreachable` while a VM that etcd has forgotten may have the name, or the pool
  // could not remember it.
  Task<Result<>> run(std::string name);

 private:
  struct PoolsWord {
    std::set<uint32_t> with_name;
    std::set<uint32_t> without_name;
    size_t silent_nodes = 0;
  };

  Task<Result<>> try_once(std::string name);
  Task<PoolsWord> ask_pool(std::string name);

  Loop& loop_;
  PoolLinks& links_;
  uint64_t made_up_for_ = 0;  // The last restore since which every host has written its VMs.
};

}  // namespace tierswap
