// A shard's connections to the pool's members, which it learns from etcd and from each other,
// and remembers in its journal, so that a restart needs no etcd. Every request carries the shard's
// epoch. The links belong to the shard's loop, except where noted.
#pragma once

#include <shared_mutex>

#include "host/index/index_writer.h"
#include "host/pool_client/copy_pacer.h"
#include "registry/registry.h"
#include "registry/signatures.h"
#include "rpc/direct_peer.h"
#include "rpc/peer.h"

namespace tierswap {

// Shared with the calls in flight, which may outlast the node's membership.
struct PoolLink {
  PoolLink(Machine machine, const pb::PoolMember& member, const std::function<void()>& on_change);

  PoolNodeId id() const { return node; }
  bool is_up() const { return writes.responsive() && !is_starting; }
  bool takes_writes() const { return member.state() == pb::PoolMember::ACTIVE && is_up(); }

  const PoolNodeId node;
  pb::PoolMember member;
  Peer reads;  // A connection of its own, so that a fault never queues behind a segment.
  Peer writes;
  // For reads by fault threads. It is reset whenever `reads` changes, so it never outlasts the
  // node's responsiveness or its certificate.
  DirectPeer direct;
  Time reads_changed_at;  // The node may have lost its disk just before.
  pb::Credit credit;
  std::optional<Time> inventory_began;  // Of the last one that was complete, with generations.
  // The node serves only reads so far. CreditManager keeps this current, since it asks for a grant
  // on each new connection until it gets one.
  bool is_starting = false;
  uint32_t uploads = 0;
  // The space for both copies of those that were sent to this node, which the credits may not show
  // yet. If the node falls silent, they stay open for seconds, but take no room on their partners.
  uint64_t upload_bytes = 0;
  Time awaited_since;  // While there are uploads: the last end of one, or the start of the first.
};
using Link = std::shared_ptr<PoolLink>;
using PairVersions = std::array<pb::InventoryVersion, 2>;

class PoolLinks {
 public:
  // `on_fenced` is given the epoch that has outranked this one, once a node has proved it.
  // Without `has_pool` the host joins no pool that is new to it, since a recovery would not wait
  // for that pool.
  PoolLinks(Machine machine, Index& index, IndexWriter& index_writer, OwnerId owner, Epoch epoch,
            bool has_pool, std::function<void(Epoch)> on_fenced);

  OwnerId owner() const { return owner_; }
  Epoch epoch() const { return epoch_; }
  Signer& signer() const { return machine_.signer; }
  const SlotKey& slot_key() const { return index_.slot_key(); }
  Registry registry() const { return registry_; }
  const std::vector<Link>& all() const { return links_; }
  std::vector<Link> writable() const;
  // Whether a call to the pool is still open because a slow link or a slow commit holds it up.
  bool has_slow_call() const;
  // Whether it misses pings while two nodes that take writes answer them. Its idle connection for
  // uploads takes seconds to notice that.
  bool is_silent_beside_others(const PoolLink& link) const;
  Link find(PoolNodeId id) const;
  uint32_t leavers() const { return leavers_; }  // How many members have left.
  // Notified when members or their responsiveness change.
  Signal& changed() { return changed_; }

  // Asks the registry now. False if it did not answer.
  Task<bool> refresh();
  // Asks every node that responds for its members, and adds them. False unless all have answered.
  Task<bool> ask_for_members();

  Task<pb::Reply> call(Link link, Peer PoolLink::* connection, pb::Request request,
                       Duration timeout);
  // For a request that `primary` forwards. It pings `partner` meanwhile, so that a failure of
  // either node shows in responsive(). It succeeds only with the partner's receipt.
  // If the two cannot reach each other, it carries the request to both (pool/manager/host_relay.h),
  // and the reply then has `relay`.
  Task<pb::Reply> call_pair(Link primary, Link partner, pb::Request request, Duration timeout);
  // Sends a put or a refill to one node of a pair, and introduces the other by its version.
  Task<pb::Reply> carry_to(std::array<Link, 2> pair, PairVersions versions, size_t node,
                           pb::Request request, Duration timeout);
  CopyPacer& pacer() { return pacer_; }
  // Any thread may call this. It says whether one of a segment's holders seems to answer reads.
  bool can_read(std::span<const PoolNodeId> holders) const;
  // How many of these nodes have answered without a break since that time.
  size_t count_steady(std::span<const PoolNodeId> nodes, Time since) const;
  // Any thread may call this. It calls the first of the nodes that it can, or returns null.
  DirectPeer::Wait start_direct_call(std::span<const PoolNodeId> nodes, pb::Request request) const;

 private:
  Task<> save_members();
  void adopt(const pb::HostChange::Members& members);
  Task<> refresh_loop();
  Task<> refresh_from_nodes();
  Task<bool> ask_for_members(Link link);
  Task<> ping_loop(Link link);
  Task<std::vector<pb::Reply>> introduce(std::array<Link, 2> pair, Duration timeout);
  Task<pb::Reply> carry(std::array<Link, 2> pair, PairVersions versions, pb::Request request,
                        Duration timeout);

  Machine machine_;
  Index& index_;
  IndexWriter& index_writer_;
  Registry registry_;
  OwnerId owner_;
  Epoch epoch_;
  const pb::HostSignature epoch_signature_ = sign_epoch(machine_.signer, epoch_);
  const bool has_pool_;
  bool has_warned_of_pool_ = false;
  bool is_refreshing_from_nodes_ = false;
  std::function<void(Epoch)> on_fenced_;
  Signal changed_;
  std::map<uint32_t, pb::PoolMember> members_;  // Like the index's, with the pending changes.
  mutable std::shared_mutex mutex_;             // The loop holds it to replace `links_`.
  std::vector<Link> links_;
  uint32_t leavers_ = 0;
  std::map<std::set<PoolNodeId>, Time> failing_since_;  // Pairs that may not reach each other.
  CopyPacer pacer_{machine_.loop};
  Scope scope_;
};

}  // namespace tierswap
