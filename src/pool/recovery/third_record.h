// Leaves a record of a commit outside the pair of nodes that stored a catalog with it.
//
// Either node may later reboot on a disk that lacks the commit, and its partner, which would give
// the catalog back, may have lost its own disk. So before a node acknowledges a catalog, its commit
// counter is with so many *third nodes* that the rest could not confirm an earlier disk
// (rollback_check.h), or else in the registry. Such a disk is then found to be old, and the two
// admit a joint loss (catch_up.h). A restored registry counts only after roll_call.h is done.
//
// While neither is in reach, the node's answer says so, and the catalog does not count until its
// host has made up for that (host/pool_client/floor_recorder.h). The node's loop owns this.
#pragma once

#include "pool/membership/peers.h"
#include "pool/store/pool_state.h"
#include "registry/disk_check.h"

namespace tierswap {

class ThirdRecord {
 public:
  ThirdRecord(Loop& loop, Journal& journal, const PoolState& state, Peers& peers,
              DiskCheck& disk_check)
      : loop_(loop),
        journal_(journal),
        state_(state),
        peers_(peers),
        disk_check_(disk_check),
        answered_(loop) {}

  // Like Journal::durable(), but it also waits for the record. False if none can be made.
  Future<bool> durable(PoolNodeId partner);
  uint32_t third_nodes_needed() const;
  // Names the last such commit in this node's record in the registry, for the peers to copy.
  void copy_to(pb::DiskRecord& record) const;
  void note_registry_answered() { answered_.notify(); }

 private:
  struct Third {
    CommitCounter recorded;
    CommitCounter asked;
    std::optional<Time> asking_since;
    bool was_late = false;  // Its last answer. An error counts as late.
  };
  // Of the third nodes, for one counter.
  struct Tally {
    size_t recorded = 0;
    size_t awaited = 0;
    size_t awaited_soon = 0;
  };

  Task<> record_commit(Future<> committed, PoolNodeId partner, Promise<bool> done);
  Tally ask_third_nodes(CommitCounter counter, PoolNodeId partner);
  Task<> ask(PoolNodeId node);
  Duration late_after() const;

  Loop& loop_;
  Journal& journal_;
  const PoolState& state_;
  Peers& peers_;
  DiskCheck& disk_check_;
  std::map<PoolNodeId, Third> thirds_;
  pb::CatalogCommit last_commit_;
  Signal answered_;
  Scope scope_;
};

}  // namespace tierswap
