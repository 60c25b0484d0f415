// Takes a node that an operator has marked DRAINING out of the pool. Repair hands its segments
// over. When none is left, it waits for hosts to choose other witnesses, and for two nodes that
// stay to have each catalog and manifest, and the heads of the hosts that have not. Only then does
// it record in the registry that it has left.
#pragma once

#include "pool/membership/membership.h"
#include "pool/repair/repair.h"
#include "pool/repair/scrub.h"
#include "pool/store/segment_store.h"
#include "pool/witness/ledger_repair.h"

namespace tierswap {

class Drain {
 public:
  Drain(Machine machine, const PoolState& state, const SegmentStore& store, Membership& membership,
        LedgerRepair& ledger_repair, const Scrub& scrub, const Repair& repair)
      : loop_(machine.loop),
        registry_(machine.etcd),
        state_(state),
        store_(store),
        membership_(membership),
        ledger_repair_(ledger_repair),
        scrub_(scrub),
        repair_(repair) {}
  void start() { scope_.spawn(drain_loop()); }

  // What the drain is waiting for, for `tierswap status`. Empty unless the node is draining.
  const std::string& obstacle() const { return obstacle_; }

 private:
  Task<> drain_loop();
  Task<Result<>> try_to_leave();
  Task<Result<std::map<OwnerId, pb::LedgerRoot>>> read_roots();

  Loop& loop_;
  Registry registry_;
  const PoolState& state_;
  const SegmentStore& store_;
  Membership& membership_;
  LedgerRepair& ledger_repair_;
  const Scrub& scrub_;
  const Repair& repair_;
  std::string obstacle_;
  Time emptied_at_ = kNever;
  Scope scope_;
};

}  // namespace tierswap
