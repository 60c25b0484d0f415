// Sends a new segment to the two nodes of a permit. The host sends it to both at once, so nobody
// has to hash, sign or relay it (journal/2721). If the permit does not introduce the nodes to each
// other, as one of release 0.3.0 does not, the first node relays it.
#pragma once

#include "host/pool_client/permit_requester.h"

namespace tierswap {

// It succeeds only if both copies are durable. The reply has `relay` if both nodes have answered
// this host themselves. Only the shard's loop may call it.
Task<pb::Reply> put_on_pair(Loop& loop, PoolLinks& links, PermitRequester& permits, Permit permit,
                            pb::Request request, Duration timeout);

}  // namespace tierswap
