// Asks the registry and the pool nodes for the highest commit counter that a shard's disk is known
// to have reached, and keeps asking those that have not answered. It changes nothing anywhere, so a
// start on the wrong disk does no harm for as long as it gets no further than this.
#pragma once

#include "format/host.pb.h"
#include "io/machine.h"
#include "registry/registry.h"
#include "rpc/peer.h"

namespace tierswap {

class DiskEvidence {
 public:
  // `remembered` are the pool's members according to the disk.
  DiskEvidence(Machine machine, OwnerId owner, CommitCounter disk,
               const pb::HostChange::Members& remembered);

  CommitCounter furthest() const { return furthest_; }
  bool has_registry() const { return has_registry_; }
  // Whether a majority of the members has answered, not counting those that may have lost a
  // counter. A member that has left counts as silent until the others have copied the counters
  // again.
  bool has_pool_majority() const;
  size_t unreachable_nodes() const;

  Signal& changed() { return changed_; }

 private:
  struct Node {
    Node(Machine machine, const pb::PoolMember& member);

    Peer peer;
    bool has_answered = false;
    size_t quorum_base = 0;  // The size of the pool for which its answer holds.
    Scope scope;
  };

  Task<> registry_loop();
  void note_member(const pb::PoolMember& member);
  Task<> ask(Node& node);

  Machine machine_;
  OwnerId owner_;
  const CommitCounter disk_;
  CommitCounter furthest_;
  bool has_registry_ = false;
  Signal changed_;
  std::set<uint32_t> left_;
  std::map<uint32_t, Node> nodes_;
  Scope scope_;
};

}  // namespace tierswap
