// Gives each catalog a second copy again when a node is absent or retired, and lets this node pair
// with the others again after its own absence. pool/manager/pairings.h says why both are needed.
#pragma once

#include "pool/manager/catch_up.h"

namespace tierswap {

class CatalogRepair {
 public:
  CatalogRepair(Holdings& node, const CatchUp& catch_up, KeyValue& etcd)
      : node_(node), catch_up_(catch_up), registry_(etcd) {}

  void start();

 private:
  Task<> keep_term_current();
  Task<> keep_repairing();
  Task<> replace(PoolNodeId partner, bool is_retired);
  std::vector<PoolNodeId> substitutes() const;
  Task<bool> copy_catalogs();

  Holdings& node_;
  const CatchUp& catch_up_;
  Registry registry_;
  // Of the partners that are absent now: whether the hand-over is complete, or only the copying.
  std::map<PoolNodeId, bool> replaced_;
  Scope scope_;
};

}  // namespace tierswap
