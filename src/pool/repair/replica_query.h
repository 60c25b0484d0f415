// A replica query asks the other nodes which of some segments they hold, and which their catalogs
// prove dead. Repair decides everything from the answers.
#pragma once

#include "pool/membership/membership.h"
#include "pool/membership/peers.h"
#include "pool/owners/grants.h"
#include "pool/repair/rebalancer.h"
#include "pool/repair/replica_tracker.h"
#include "pool/repair/scrub.h"
#include "pool/store/pool_state.h"
#include "pool/store/segment_store.h"

namespace tierswap {

struct Holder {
  InventoryVersion version;
  Serial generation;
  bool original = false;
  bool outgoing = false;
  bool whole = false;    // It knows of no bad block in its copy.
  bool differs = false;  // It has other bytes, and a peer may have planted them.
};

struct Finding {
  SegmentKey key;
  Serial generation;  // Of this node's copy, when it asked.
  // The catalog here proves it, or two peers say that theirs do. One may be broken into.
  bool dead = false;
  size_t said_dead = 0;
  // Of a copy of no lower generation that is whole, or has just the same damage as ours.
  std::vector<Holder> holders;
  std::optional<PoolNodeId> behind;     // A node whose copy has missed a refill.
  std::optional<Serial> damaged_ahead;  // The generation of a later copy that is damaged.
  // The same as `holders` and `behind`, among the distant nodes.
  std::vector<Holder> distant_holders;
  bool is_distant_behind = false;
};

struct QueryResult {
  std::vector<Finding> findings;
  std::vector<PoolNodeId> staying;  // Answered, and may take copies.
  std::set<PoolNodeId> in_doubt;    // Did not answer, but are not yet absent, or are distant.
};

class ReplicaQuery {
 public:
  ReplicaQuery(const PoolState& state, Peers& peers, Scrub& scrub)
      : state_(state), peers_(peers), scrub_(scrub) {}

  // Asks every reachable peer about the segments. With `verify`, which is for a single segment,
  // each first reads its copy. One of the same generation then counts as whole only if it has the
  // same bytes or came from the owner, since any peer can put others under that name. A later one
  // counts only if it is as its owner signed it. Distant peers are asked too, but read nothing.
  Task<QueryResult> ask(std::vector<SegmentKey> keys, bool verify = false);
  // Like ask() with `verify`, for a node whose disk hangs. It reads nothing here, so a copy counts
  // only if its holder has read it and found it as the owner signed it.
  Task<Finding> verify_elsewhere(SegmentKey key);
  // Asks the holders again, without any reading. Those that no longer hold the segment, have
  // restarted or do not answer are taken out.
  Task<Finding> confirm(Finding verified);

 private:
  const PoolState& state_;
  Peers& peers_;
  Scrub& scrub_;
};

// The answering side. Every answer also says how full this node is.
class ReplicaReporter {
 public:
  ReplicaReporter(Journal& journal, const PoolState& state, const SegmentStore& store,
                  const Grants& grants, const Membership& membership, Peers& peers,
                  ReplicaTracker& replicas, const Rebalancer& rebalancer, Scrub& scrub)
      : journal_(journal),
        state_(state),
        store_(store),
        grants_(grants),
        membership_(membership),
        peers_(peers),
        replicas_(replicas),
        rebalancer_(rebalancer),
        scrub_(scrub) {}

  Task<pb::Reply> answer(InventoryVersion caller, pb::ReplicaQuery query);

 private:
  Task<pb::Reply> pass_on(InventoryVersion caller, pb::ReplicaQuery query);
  pb::ReplicaQueryReply::Answer answer_for(SegmentKey key) const;

  Journal& journal_;
  const PoolState& state_;
  const SegmentStore& store_;
  const Grants& grants_;
  const Membership& membership_;
  Peers& peers_;
  ReplicaTracker& replicas_;
  const Rebalancer& rebalancer_;
  Scrub& scrub_;
};

}  // namespace tierswap
