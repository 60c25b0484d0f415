// Checks that a caller may make its request, and passes the request to the part that answers it.
// There is one dispatcher for owners, and one for other pool nodes.
//
// Invariant: a request is checked against its owner's fence and takes effect with no wait in
// between. So no change from a fenced epoch begins after the fence. A refill has to wait for a
// worker, and is checked again afterwards.
#pragma once

#include "pool/manager/borrowing.h"
#include "pool/manager/forwarder.h"
#include "pool/manager/host_relay.h"
#include "pool/membership/membership.h"
#include "pool/membership/peers.h"
#include "pool/owners/fences.h"
#include "pool/owners/grants.h"
#include "pool/repair/replica_query.h"
#include "pool/repair/scrub.h"
#include "pool/store/pool_state.h"
#include "pool/store/segment_store.h"
#include "pool/witness/catch_up.h"

namespace tierswap {

// Takes the place of both dispatchers until the node has checked its disk, which after a reboot
// needs etcd. It also refuses for a node whose disk has failed. It serves owners' reads and changes
// nothing. That is right on any disk, however old, because an owner accepts only the version of a
// record that it asked for.
Task<pb::Reply> answer_while_starting(const PoolState& state, SegmentStore& store,
                                      std::string caller, pb::Request request);

class OwnerDispatcher {
 public:
  OwnerDispatcher(Journal& journal, const PoolState& state, SegmentStore& store, Fences& fences,
                  Grants& grants, const Membership& membership, Peers& peers,
                  ReplicaTracker& replicas, Scrub& scrub, Packer& packer,
                  SegmentForwarder& segment_forwarder, HostRelay& relay, LedgerStore& ledgers)
      : journal_(journal),
        state_(state),
        store_(store),
        fences_(fences),
        grants_(grants),
        membership_(membership),
        peers_(peers),
        replicas_(replicas),
        scrub_(scrub),
        packer_(packer),
        segment_forwarder_(segment_forwarder),
        relay_(relay),
        ledgers_(ledgers) {}

  // `caller` is the name in the caller's certificate. It must be the host of the request's owner.
  Task<pb::Reply> answer(std::string caller, pb::Request request, Precheck checked);

 private:
  Task<pb::Reply> dispatch(pb::Request request, Precheck checked);
  void drop_segments(OwnerId owner, const pb::DropSegments& drop);
  Task<pb::Reply> commit_with_credit(OwnerId owner);
  pb::Reply with_credit(OwnerId owner, pb::Reply reply) const;

  Journal& journal_;
  const PoolState& state_;
  SegmentStore& store_;
  Fences& fences_;
  Grants& grants_;
  const Membership& membership_;
  Peers& peers_;
  ReplicaTracker& replicas_;
  Scrub& scrub_;
  Packer& packer_;
  SegmentForwarder& segment_forwarder_;
  HostRelay& relay_;
  LedgerStore& ledgers_;
};

class PeerDispatcher {
 public:
  PeerDispatcher(const PoolState& state, SegmentStore& store, Fences& fences,
                 const Membership& membership, Peers& peers, LedgerStore& ledgers,
                 const LedgerRepair& ledger_repair, const CatchUp& catch_up, Scrub& scrub,
                 ReplicaReporter& reporter, SegmentForwarder& segment_forwarder,
                 const Borrowing& borrowing)
      : state_(state),
        store_(store),
        fences_(fences),
        membership_(membership),
        peers_(peers),
        ledgers_(ledgers),
        ledger_repair_(ledger_repair),
        catch_up_(catch_up),
        scrub_(scrub),
        reporter_(reporter),
        segment_forwarder_(segment_forwarder),
        borrowing_(borrowing) {}

  Task<pb::Reply> answer(PoolNodeId caller, pb::Request request, Precheck checked);

 private:
  Task<pb::Reply> dispatch(PoolNodeId caller, pb::Request request, Precheck checked);

  const PoolState& state_;
  SegmentStore& store_;
  Fences& fences_;
  const Membership& membership_;
  Peers& peers_;
  LedgerStore& ledgers_;
  const LedgerRepair& ledger_repair_;
  const CatchUp& catch_up_;
  Scrub& scrub_;
  ReplicaReporter& reporter_;
  SegmentForwarder& segment_forwarder_;
  const Borrowing& borrowing_;
};

}  // namespace tierswap
