// This manager's lines to the other managers, and what it knows of each: whether it is there, and
// its stamp. A node that is not reachable is first in doubt, and after a while absent.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/ids.h"
#include "io/machine.h"
#include "rpc/peer.h"

namespace tierswap {

// While a node's stamp stays the same, it holds every live segment that it said it held.
struct InventoryVersion {
  PoolNodeId node{};
  uint64_t run = 0;  // Drawn when its process starts; never 0.
  uint64_t revision =
      0;  // Rises when it gives up a copy that two others hold, or may have made a third.

  auto operator<=>(const InventoryVersion&) const = default;
};

inline InventoryVersion decode(PoolNodeId node, const pb::InventoryVersion& stamp) {
  return {node, stamp.run(), stamp.revision()};
}

struct Load {
  uint64_t used_bytes = 0;
  uint64_t room_bytes = 0;
  uint64_t single_copy_bytes = 0;
  uint64_t overdue_bytes = 0;
  bool refilling = false;
};

class Peers {
 public:
  // A node is absent once it has been unreachable for `patience`. `own_room` gives this node's
  // room.
  Peers(Machine machine, PoolNodeId self, Duration patience, std::function<uint64_t()> own_room);

  void set_members(const std::map<PoolNodeId, std::string>& addresses);

  // Gives up within a second of the node falling silent. Stops this node once two others have
  // said that it is retired; one alone could be in the wrong hands.
  Task<pb::Reply> call(PoolNodeId node, pb::Request request);

  Task<std::vector<pb::Reply>> call_all(const std::vector<PoolNodeId>& nodes,
                                        const pb::Request& request);

  std::vector<PoolNodeId> all() const;
  std::optional<InventoryVersion> stamp_of(PoolNodeId node) const;  // Only while it is reachable.
  std::vector<PoolNodeId> reachable() const;
  std::set<PoolNodeId> present() const;                // Reachable or in doubt.
  Time last_return() const { return last_return_; }    // When a node last ceased to be absent.
  uint64_t single_copy_bytes() const;                  // On all of them, as each last said.
  std::map<PoolNodeId, Load> loads() const;            // Of those reachable, as each last said.
  uint64_t share_of_repairs(bool is_refilling) const;  // What this node keeps room for.
  Signal& changed() { return changed_; }

  const pb::InventoryVersion& own_stamp() const { return own_stamp_; }
  void revise_own_stamp() { own_stamp_.set_revision(own_stamp_.revision() + 1); }

  // See pool/manager/pairings.h. Terms only rise, so one that was heard a while ago is a lower
  // bound.
  void set_own_term(uint64_t term) { own_stamp_.set_term(term); }
  uint64_t term_of(PoolNodeId node) const;
  uint64_t term_demanded() const { return term_demanded_; }  // Of this node, by any other.

 private:
  struct Link {
    Link(Machine machine, PoolNodeId node, const std::string& address);

    InventoryVersion stamp;
    uint64_t stamp_connection = 0;  // On a later connection, the node may have restarted.
    uint64_t term = 0;
    Time heard_at;
    Load load;
    double room_ratio = 0;  // Its room over this node's, at the moment when it last told.
    Signal wake;
    Peer peer;
    Scope scope;
  };

  Task<> keep_greeting(PoolNodeId node, Link& link);
  Task<pb::Reply> exchange(PoolNodeId node, pb::Request request, Duration timeout);
  bool is_absent(const Link& link) const;

  Machine machine_;
  const PoolNodeId self_;
  const Duration patience_;
  std::function<uint64_t()> own_room_;
  pb::InventoryVersion own_stamp_;
  uint64_t term_demanded_ = 0;
  Time last_return_{};
  std::set<PoolNodeId> refused_by_;
  Signal changed_;
  std::map<PoolNodeId, Link> links_;
};

}  // namespace tierswap
