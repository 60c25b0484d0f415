// Takes in owners' catalogs. Only each owner's highest is kept, and none is ever deleted.
#pragma once

#include "manager/fences.h"

namespace tierswap {

class Catalogs {
 public:
  Catalogs(Journal& journal, const PoolState& state, Fences& fences);

  // On success, this catalog or a higher one is durable with the next commit. `conflict`: the
  // update's base is not what this node has.
  Result<> stage(OwnerId owner, const pb::CatalogUpdate& update);

  Serial highest(OwnerId owner) const;  // Staged or durable.

 private:
  Journal& journal_;
  const PoolState& state_;
  Fences& fences_;
  std::map<OwnerId, Serial> staged_;
};

}  // namespace tierswap
