// Puts segments and catalogs on two nodes. The first stages its copy, relays the same request to
// the partner while that is being written, and answers when both are durable. A node knows itself
// to be the second because the request names it as the partner.
//
// Staging comes before relaying: whatever the partner acknowledges, a later fence or catch-up finds
// here.
#pragma once

#include "pool/manager/scrub.h"

namespace tierswap {

class Forwarder {
 public:
  Forwarder(Holdings& node, Scrub& scrub) : node_(node), scrub_(scrub) {}

  Task<pb::Reply> put_segment(pb::Request request);
  // Also for hand_over_catalog. `sender` matters only if the request names this node as the
  // partner.
  Task<pb::Reply> put_catalog(PoolNodeId sender, pb::Request request);

  // The second node's side of a put, or a repair's copy.
  Task<pb::Reply> accept_segment(PoolNodeId sender, pb::Request request);

 private:
  Result<> stage(OwnerId owner, const pb::PutSegment& put, bool is_copy, InventoryVersion partner);
  Result<> check_not_leaving() const;
  Result<> check_term(PoolNodeId other, uint64_t term) const;
  Result<> check_room_for_repairs(uint64_t bytes) const;
  Result<InventoryVersion> reach(PoolNodeId partner) const;
  Task<pb::Reply> relay_and_commit(PoolNodeId partner, pb::Request request);

  Holdings& node_;
  Scrub& scrub_;
};

}  // namespace tierswap
