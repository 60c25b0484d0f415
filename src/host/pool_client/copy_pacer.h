// Keeps the queue of long segments on a host's link short, since grants and faults wait behind it,
// and each segment is sent twice (journal/2725). PoolLinks owns it, on the shard's loop.
//
// On a quick link it holds nothing back. A copy counts for `kMaxCopyTurn` at most, so a silent node
// or a long round trip delays the others only that long.
#pragma once

#include <set>

#include "rpc/peer.h"

namespace tierswap {

class CopyPacer {
 public:
  explicit CopyPacer(Loop& loop) : loop_(loop), arrived_(loop) {}

  // Runs `put` once the link has room. That sends one copy through `node`, without waiting first.
  Task<pb::Reply> send(Peer& node, Task<pb::Reply> put, Duration timeout);

 private:
  bool has_room();
  Task<pb::Reply> await_arrival(Peer& node, Duration timeout);

  Loop& loop_;
  std::multiset<Time> on_link_;  // When each copy was sent.
  Duration time_per_copy_{};     // Judged by the last one that has arrived.
  Signal arrived_;
};

}  // namespace tierswap
