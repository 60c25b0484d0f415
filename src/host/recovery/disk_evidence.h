// Asks the registry and the pool nodes for the highest commit counter that a shard's disk is known
// to have reached, and keeps asking those that have not answered. It changes nothing anywhere, so a
// start on the wrong disk does no harm for as long as it gets no further than this.
//
// The registry may have forgotten members. So a node counts as one if the registry, the disk, the
// host's own record or any other node names it.
#pragma once

#include "format/host.pb.h"
#include "host/recovery/shown.h"
#include "io/machine.h"
#include "journal/sent_note.h"
#include "registry/registry.h"
#include "rpc/peer.h"

namespace tierswap {

class DiskEvidence {
 public:
  // `remembered` are the pool's members according to the disk. Only without `has_pool` can there
  // be none.
  DiskEvidence(Machine machine, OwnerId owner, CommitCounter disk,
               const pb::HostChange::Members& remembered, bool has_pool);

  CommitCounter furthest() const { return furthest_; }
  // The highest incarnation that has fenced a node. A start that was cut short leaves no other
  // trace.
  uint32_t fenced_incarnation() const { return fenced_incarnation_; }
  // The last change of every counter that was heard of, also of those that furthest() hides.
  std::vector<CommitCounter> changes() const;
  // Whether anybody has a change that the disk with this note cannot have sent.
  bool contradicts(const SentNote& note) const;
  Shown shown() const { return shown_; }  // By its DiskRecord.
  // The manifest that each node has shown, if this host has signed it. None has been opened.
  const std::map<PoolNodeId, pb::SealedManifest>& manifests() const { return manifests_; }
  bool has_registry() const { return has_registry_; }
  // Whether a majority of the members has answered, not counting those that may have lost a
  // counter. A member that has left counts as silent until the others have copied the counters
  // again.
  bool has_pool_majority() const;
  // Whether all members but one, and at least one, answer and are not catching up.
  bool has_all_but_one() const;
  bool knows_pool() const { return member_count() >= 2; }
  // The members that have not answered with all of their counters. While any is down, only
  // those, since the others may merely wait for them.
  std::vector<PoolNodeId> unheard() const;
  const pb::Era& era() const { return era_; }
  // Whether a restore may have taken the evidence against this disk; see host/recovery/roll_call.h.
  // The argument is the disk's own StartState.confirmed_after.
  bool may_have_forgotten(uint64_t confirmed_after) const;
  // While nobody knows this host: a node that must have been added, and that nobody names. It may
  // have this host's pages, so no answers are enough without it.
  std::optional<PoolNodeId> unlisted_node() const;

  Signal& changed() { return changed_; }

 private:
  struct Node {
    Node(Machine machine, const pb::PoolMember& member);

    Peer peer;
    bool is_caught_up = false;
    bool has_answered = false;  // With all of its counters.
    size_t quorum_base = 0;     // The size of the pool for which its answer holds.
    Scope scope;
  };

  bool has_forgotten_the_pool() const;
  size_t member_count() const;
  void note_changes(std::initializer_list<CommitCounter> counters);
  void note_label(const pb::CommitCounter& counter);
  Task<> registry_loop();
  void note_member(const pb::PoolMember& member);
  Task<> ask(PoolNodeId id, Node& node);

  Machine machine_;
  OwnerId owner_;
  const CommitCounter disk_;
  const bool has_pool_;
  CommitCounter furthest_;
  uint32_t fenced_incarnation_ = 0;
  std::map<RunId, CommitCounter> latest_changes_;
  std::set<std::tuple<CommitCounter, uint64_t, uint32_t>> labelled_changes_;  // And their stamps.
  CommitCounter published_;  // In the registry, by a running daemon.
  uint32_t published_stamp_ = 0;
  Shown shown_;
  pb::Era era_;
  pb::RollCall roll_call_;
  std::map<PoolNodeId, pb::SealedManifest> manifests_;
  bool has_registry_ = false;
  bool is_known_to_a_node_ = false;
  Signal changed_;
  std::set<uint32_t> left_;
  std::set<uint32_t> once_known_;  // By the host's record, which has no addresses.
  std::map<uint32_t, Node> nodes_;
  Scope scope_;
};

}  // namespace tierswap
