// Remembers the heads that hosts have written to their roots in etcd, so that a host can tell if
// etcd forgets one: rule 14 of lab/spec/ledger.md. Only their host can check them. The highest
// goes to the journal, unless the node has got as far as a witness. The node's loop owns this.
#pragma once

#include "journal/journal.h"
#include "pool/store/pool_state.h"
#include "registry/registry.h"

namespace tierswap {

class RootWatch {
 public:
  RootWatch(Machine machine, Journal& journal, const PoolState& state)
      : loop_(machine.loop),
        registry_(machine.etcd),
        journal_(journal),
        state_(state),
        read_(machine.loop) {
    scope_.spawn(watch_loop());
  }

  void start() { scope_.spawn(save_loop()); }  // Once the journal takes changes.
  void add_to(pb::LedgerCopy& copy, OwnerId owner) const;
  // With all nodes' records, which it has read anyway.
  std::function<void(const std::map<std::string, pb::DiskRecord>&)> on_read;

 private:
  Task<> watch_loop();
  Task<> save_loop();
  bool is_saved(OwnerId owner, const pb::SealedHead& sealed) const;
  void note(OwnerId owner, const pb::SealedHead& head);

  Loop& loop_;
  Registry registry_;
  Journal& journal_;
  const PoolState& state_;
  Signal read_;
  std::map<OwnerId, std::map<Epoch, pb::SealedHead>> heads_;  // The last of each run.
  Scope scope_;
};

}  // namespace tierswap
