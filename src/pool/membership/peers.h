// This node's connections to the other pool nodes, and what their heartbeats say: each one's
// inventory version and load.
//
// A peer is *reachable* while it answers, and its disk works. Otherwise it is *in doubt*, and after
// `absent_after` it is *absent*. Only then are its segments copied elsewhere. But an absent peer
// that another one still reaches is only *distant*, and can be asked about its copies through that
// one. Such word spares a third copy, and is never a reason to delete one.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/ids.h"
#include "format/registry.pb.h"
#include "io/machine.h"
#include "rpc/peer.h"

namespace tierswap {

// While a node's inventory version stays the same, it holds every live segment that it said it
// held.
struct InventoryVersion {
  PoolNodeId node{};
  uint64_t run = 0;  // Drawn when its process starts; never 0.
  // Rises when it gives up a copy that two others hold, or may have made a third.
  uint64_t revision = 0;

  auto operator<=>(const InventoryVersion&) const = default;
};

inline InventoryVersion decode(PoolNodeId node, const pb::InventoryVersion& version) {
  return {node, version.run(), version.revision()};
}

// How full a node is, from its last heartbeat. See ReplicaQueryReply for the fields.
struct Load {
  uint64_t used_bytes = 0;
  uint64_t room_bytes = 0;
  uint64_t single_copy_bytes = 0;
  uint64_t overdue_bytes = 0;
  bool refilling = false;
};

class Peers {
 public:
  // `own_room` returns this node's free space outside the reserve.
  Peers(Machine machine, PoolNodeId self, Duration absent_after,
        std::function<uint64_t()> own_room);

  void set_members(const std::map<PoolNodeId, std::string>& addresses);

  // Gives up within a second of the node falling silent. Stops this node if the answer is
  // the operator's order to retire it.
  Task<pb::Reply> call(PoolNodeId node, pb::Request request);

  Task<std::vector<pb::Reply>> call_all(const std::vector<PoolNodeId>& nodes,
                                        const pb::Request& request);

  std::vector<PoolNodeId> all() const;
  std::optional<InventoryVersion> version_of(PoolNodeId node) const;  // Only while it is reachable.
  pb::InventoryVersion last_stated_version(PoolNodeId node) const;    // Whole, or empty.
  std::vector<PoolNodeId> reachable() const;
  std::set<PoolNodeId> present() const;                // Reachable or in doubt.
  Time last_return() const { return last_return_; }    // When a node last ceased to be absent.
  uint64_t single_copy_bytes() const;                  // Summed over all peers.
  std::map<PoolNodeId, Load> loads() const;            // Of those reachable, as each last said.
  uint64_t share_of_repairs(bool is_refilling) const;  // In bytes, to be kept free here.
  // False for one that is reachable, and speaks only protocol 6.
  bool takes_packed_copies(PoolNodeId node) const;
  bool has_slow_call() const;
  // Whether a call that is answered after a commit has long been open. Unless the peer says that it
  // is slow, that call times out.
  bool awaits_slow_commit() const;
  Signal& changed() { return changed_; }

  struct Hearsay {
    InventoryVersion version;
    PoolNodeId from{};
    Time at = Time::min();
    bool is_withdrawn = false;  // That peer has since said that it no longer does.
  };
  // Of a peer that is silent here, from one that has lately reached it.
  std::optional<Hearsay> hearsay_of(PoolNodeId node) const;
  bool is_vouched_for(PoolNodeId node) const;  // By a peer that still reaches it.
  std::map<PoolNodeId, Hearsay> distant() const;

  // A daemon that is cut off from etcd may not know that it has a successor. It counts as down
  // once etcd's records, or any message from the successor, have shown that here.
  void note_disk_records(const std::map<std::string, pb::DiskRecord>& records);
  void note_start(PoolNodeId node, const pb::InventoryVersion& version);
  bool is_replaced(PoolNodeId node, const pb::InventoryVersion& version) const;

  // For SilenceLog. A silence grows only until the peer is absent.
  Duration silence_of(PoolNodeId node) const;
  void resume_silence(PoolNodeId node, Duration silence);
  bool has_ever_answered(PoolNodeId node) const { return links_.at(node).version.run != 0; }
  // Whether a peer has been silent through so many restarts that this run need not wait for it.
  bool has_waited_in_earlier_runs() const { return has_waited_in_earlier_runs_; }

  const pb::InventoryVersion& own_version() const { return own_version_; }
  void set_own_boot(uint64_t incarnation, uint64_t boot);
  void raise_own_version() { own_version_.set_revision(own_version_.revision() + 1); }

  Signer& signer() const { return machine_.signer; }  // For checking what the peers pass on.

 private:
  struct Link {
    Link(Machine machine, PoolNodeId node, const std::string& address);
    // On a slow link, heartbeats wait behind the segments.
    Time alive_at() const { return std::max(heard_at, peer.last_progress()); }

    InventoryVersion version;
    pb::InventoryVersion stated;      // The same, with its incarnation and boot.
    uint64_t version_connection = 0;  // On a later connection, the node may have restarted.
    Time heard_at;
    Duration forgiven{};  // Its silence in earlier runs, beyond what `heard_at` counts.
    uint64_t issued = 0;  // These two are as etcd last had them, or of a later start.
    uint64_t boot = 0;
    Hearsay hearsay;
    Load load;
    double room_ratio = 0;  // Its free space over this node's, at its last heartbeat.
    Signal wake;
    Peer peer;
    Scope scope;
  };

  Task<> heartbeat_loop(PoolNodeId node, Link& link);
  Task<pb::Reply> exchange(PoolNodeId node, pb::Request request, Duration timeout);
  void note_hearsay(PoolNodeId from, const pb::ReplicaQueryReply& said);
  bool is_absent(const Link& link) const;
  Duration longest_silence() const;

  Machine machine_;
  const PoolNodeId self_;
  const Duration absent_after_;
  std::function<uint64_t()> own_room_;
  pb::InventoryVersion own_version_;
  Time last_return_{};
  bool has_waited_in_earlier_runs_ = false;
  std::vector<std::weak_ptr<const Time>> commit_calls_;  // When each open one began, in order.
  Signal changed_;
  std::map<PoolNodeId, Link> links_;
};

}  // namespace tierswap
