// A command's call to a node, for a request that is safe to repeat.
#pragma once

#include "io/patience.h"
#include "rpc/peer.h"

namespace tierswap {

// Repeats the request while it fails with `unreachable`. `timeout` is for one attempt.
inline Task<pb::Reply> call_until_answered(Loop& loop, Peer& peer, pb::Request request,
                                           RetryPolicy policy, Duration timeout) {
  for (Patience patience(loop, policy);; co_await patience.wait()) {
    pb::Reply reply = co_await peer.call(request, timeout);
    if (!failed_with(outcome(reply), Code::unreachable) || patience.is_exhausted()) co_return reply;
  }
}

}  // namespace tierswap
