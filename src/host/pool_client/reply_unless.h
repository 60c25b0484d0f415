// Waits for a pool node's reply only for as long as that is worth it. Only the shard's loop may
// call it.
#pragma once

#include <functional>

#include "rpc/peer.h"

namespace tierswap {

// Returns `unreachable` soon after `is_in_vain` has become true. The call then goes on in `scope`.
Task<pb::Reply> reply_unless(Loop& loop, Scope& scope, Task<pb::Reply> call,
                             std::function<bool()> is_in_vain);

}  // namespace tierswap
