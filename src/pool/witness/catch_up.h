// What a pool node does once it has found its disk old or empty. It first *catches up*: it takes
// the hosts' reservations, catalogs and manifests back from the peers that answer. It then
// *refills*: it keeps room free until repair has given every segment its second copy. Where a host
// overbooks, any node takes the reservations that it lacks from its peers. The node's loop owns
// this.
//
// The node serves meanwhile, and no answer waits for this. Hosts check each record that they read,
// and the node's new disk id keeps it out of every quorum until a host has sent it its ledger.
#pragma once

#include "pool/witness/ledger_repair.h"

namespace tierswap {

class CatchUp {
 public:
  CatchUp(Machine machine, Journal& journal, const PoolState& state, SegmentStore& store,
          Grants& grants, Peers& peers, LedgerRepair& ledger_repair)
      : loop_(machine.loop),
        registry_(machine.etcd),
        journal_(journal),
        state_(state),
        store_(store),
        grants_(grants),
        peers_(peers),
        ledger_repair_(ledger_repair) {}

  // Notes the loss, and the reservations that etcd knows of, in the next commit.
  Task<Result<>> begin();
  void start();  // Goes on from the phase that the journal has.

  // Answers a peer's `list_reservations`.
  pb::ReservationList reservations() const;

 private:
  Task<> recover();
  Task<> hear_peers();
  Task<> learn_of_absent_hosts();
  void presume(const pb::ReservationList& list, bool may_raise);
  Task<> drop_dead_segments();

  Loop& loop_;
  Registry registry_;
  Journal& journal_;
  const PoolState& state_;
  SegmentStore& store_;
  Grants& grants_;
  Peers& peers_;
  LedgerRepair& ledger_repair_;
  Scope scope_;
};

}  // namespace tierswap
