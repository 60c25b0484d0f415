// Puts segments and catalogs on two nodes. The first stages its copy, relays the same request to
// the partner while that is being written, and answers when both are durable. A node knows itself
// to be the second because the request names it as the partner.
//
// Staging comes before relaying: whatever the partner acknowledges, a later fence or catch-up finds
// here.
#pragma once

#include "manager/scrub.h"

namespace tierswap {

class Forwarder {
 public:
  Forwarder(Holdings& node, Scrub& scrub) : node_(node), scrub_(scrub) {}

  Task<pb::Reply> put_segment(pb::Request request);
  Task<pb::Reply> put_catalog(pb::Request request);  // Also for hand_over_catalog.

  // The second node's side of a put, or a repair's copy.
  Task<pb::Reply> accept_segment(PoolNodeId sender, pb::Request request);

  // In a pool of two, a rebooted host serves even if it could fence one node only, and publish
  // nothing. Its double must then leave no catalog on the other, or a recovery would go by that.
  Task<pb::Reply> check_partners_fence(const pb::Request& put);

 private:
  Result<> stage(OwnerId owner, const pb::PutSegment& put, bool is_copy, Stamp partner);
  Result<> check_not_leaving() const;
  Result<> check_room_for_repairs(uint64_t bytes) const;
  Result<Stamp> reach(PoolNodeId partner) const;
  Task<pb::Reply> relay_and_commit(PoolNodeId partner, pb::Request request);

  Holdings& node_;
  Scrub& scrub_;
};

}  // namespace tierswap
