// The orders with which an operator can end a starting shard's wait.
#pragma once

#include <optional>
#include <string>

#include "format/status.pb.h"

namespace tierswap {

// What the order would lose or put at risk. Nothing, if the shard does not offer it.
inline std::optional<std::string> cost_of(const pb::ShardStatus& shard, pb::Remedy remedy) {
  if (remedy == pb::NO_REMEDY) return {};
  if (remedy == shard.remedy()) return shard.cost_of_remedy();
  if (remedy == shard.other_remedy()) return shard.cost_of_other_remedy();
  return {};
}

}  // namespace tierswap
