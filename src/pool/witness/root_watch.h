// Remembers the heads that hosts have written to their roots in etcd, so that a host can tell if
// etcd forgets one: rule 14 of lab/spec/ledger.md. They are kept only in memory, and only their
// host can check them. The node's loop owns this.
#pragma once

#include "format/ledger.pb.h"
#include "io/machine.h"
#include "registry/registry.h"

namespace tierswap {

class RootWatch {
 public:
  explicit RootWatch(Machine machine) : loop_(machine.loop), registry_(machine.etcd) {
    scope_.spawn(watch_loop());
  }

  void add_to(pb::LedgerCopy& copy, OwnerId owner) const;

 private:
  Task<> watch_loop();
  void note(OwnerId owner, const pb::SealedHead& head);

  Loop& loop_;
  Registry registry_;
  std::map<OwnerId, std::map<Epoch, pb::SealedHead>> heads_;  // The last of each run.
  Scope scope_;
};

}  // namespace tierswap
