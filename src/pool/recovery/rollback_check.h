// Finds out whether this node rebooted on an old disk, when the registry cannot tell because it was
// unreachable at the time that the disk went back to.
//
// Every node records its commit counter with each peer that it reaches. A reboot leaves a gap in a
// node's history, between the last commit on the disk and the new incarnation. If a peer has
// recorded a counter inside the gap, the disk is old. The gap is closed once at least half of the
// members have recorded none there, since one of them was in any majority that the node reached. It
// is also closed once all peers have answered, since no other evidence exists.
//
// Until then the disk is *unconfirmed*. The node serves reads and puts, which are right on any
// disk, but nobody may conclude anything from what it lacks. journal/133 has the argument.
//
// Invariant: a peer never overwrites a counter that lies in a gap which is still open.
#pragma once

#include "pool/membership/peers.h"
#include "pool/store/pool_state.h"

namespace tierswap {

class RollbackCheck {
 public:
  RollbackCheck(Loop& loop, Journal& journal, const PoolState& state, Peers& peers);

  // Both are called while the node starts, and join the commit that takes the new incarnation.
  void note_reboot(CommitCounter disk, uint32_t new_incarnation);
  void note_data_loss();

  // `begin_catch_up` is run if the disk turns out to be old, and returns once that is durable.
  void start(std::function<Task<>()> begin_catch_up);

  // Answers a peer's `record_counter`.
  Task<pb::Reply> record(PoolNodeId peer, pb::RecordCounter request);

  // The members that have not yet confirmed the disk.
  std::vector<PoolNodeId> awaited() const;

 private:
  Task<> record_loop();
  Task<> tell(PoolNodeId peer);
  Task<> verdict_loop(std::function<Task<>()> begin_catch_up);
  size_t count(pb::CounterVerdict verdict) const;
  bool has_enough_answers() const;
  void save(const pb::PeerCounter& record);

  Journal& journal_;
  const PoolState& state_;
  Peers& peers_;
  std::map<PoolNodeId, pb::PeerCounter> records_;  // Like the state's, with the pending changes.

  // What this node has told a peer.
  struct Told {
    uint64_t run = 0;  // A peer that has restarted may have another disk.
    uint64_t changes = 0;
    bool is_in_flight = false;
  };
  std::map<PoolNodeId, Told> told_;
  std::map<PoolNodeId, pb::CounterVerdict> verdicts_;
  Signal answered_;
  Scope scope_;
};

}  // namespace tierswap
