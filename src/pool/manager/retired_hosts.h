// Reclaims what retired hosts had on this node.
//
// Applying a host's retirement erases its durable catalogs, allowances and fences, and from then on
// nothing is accepted for it. This class drops its segments and the other parts' copies of that
// state. It runs at every start too, so a crash half way through leaves nothing behind.
#pragma once

#include "pool/manager/holdings.h"

namespace tierswap {

class RetiredHosts {
 public:
  explicit RetiredHosts(Holdings& node) : node_(node) {}

  // Called when the membership has changed. It works in the background.
  void reclaim();

  pb::HostUsage usage_of(uint32_t host) const;

 private:
  Task<> reclaim(uint32_t host);

  Holdings& node_;
  std::set<uint32_t> begun_;
  Scope scope_;
};

}  // namespace tierswap
