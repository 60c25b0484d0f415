// Asks etcd and every pool node for what they have of a host's ledger, again and again. A start
// owns it, on the shard's loop.
//
// Without an epoch it changes nothing anywhere, so a start on the wrong disk does no harm for as
// long as it gets no further. With one, each answer also fences its node.
//
// etcd may have forgotten members. So a node counts as one if etcd, the disk, the root or any other
// node names it. One that has drained is no member, but it is asked for its heads too.
#pragma once

#include "host/recovery/verdict.h"
#include "rpc/peer.h"

namespace tierswap {

class Survey {
 public:
  Survey(Machine machine, const LedgerOwner& owner, const pb::HostChange::Members& remembered);

  // Forgets all answers, and asks again.
  void begin_again(std::optional<Epoch> fence);

  // Fills in what others have said.
  void add_to(Evidence& evidence) const;
  bool has_heard_every_node() const;
  // Each is signed by this host. None has been opened.
  std::map<PoolNodeId, pb::SealedManifest> manifests() const;
  pb::HostChange::Members members() const;
  // Nothing if its node has failed meanwhile. That node's answer is then forgotten.
  Task<std::optional<pb::Catalog>> read_highest_catalog();

  Signal& changed() { return changed_; }

 private:
  struct Node {
    Node(Machine machine, const pb::PoolMember& member);

    std::shared_ptr<Peer> peer;  // A read of the catalog may outlast the node's membership.
    std::optional<Evidence::Answer> answer;
    pb::SealedManifest manifest;
    std::optional<Scope> asking;
  };

  void note_member(const pb::PoolMember& member, bool is_authority);
  void ask_again();
  pb::Request request() const;
  Task<> registry_loop();
  Task<> ask(PoolNodeId id, Node& node);

  Machine machine_;
  const LedgerOwner& owner_;
  pb::HostSignature fence_;
  Time began_;
  std::optional<StoredRoot> root_;
  std::map<PoolNodeId, pb::PoolMember> members_;
  std::map<PoolNodeId, Node> nodes_;
  pb::Catalog catalog_;  // The last that was read.
  Signal changed_;
  std::optional<Scope> reading_;
};

}  // namespace tierswap
