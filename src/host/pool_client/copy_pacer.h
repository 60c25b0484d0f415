// Keeps the queue of long segments on a host's link short, since grants and faults wait behind it,
// and each segment is sent twice (journal/2725). PoolLinks owns it, on the shard's loop.
//
// It times a ping on the connection that grants and faults use, so it holds nothing back where they
// overtake a copy, or the link is quick. A copy counts for `kMaxCopyTurn` at most, so a silent node
// or a long round trip delays the others only that long.
#pragma once

#include <set>

#include "rpc/peer.h"

namespace tierswap {

class CopyPacer {
 public:
  explicit CopyPacer(Loop& loop) : loop_(loop), arrived_(loop) {}

  // Runs `put` once the link has room. That sends one copy, without waiting first, to the node that
  // `urgent` reaches by another connection.
  Task<pb::Reply> send(Peer& urgent, Task<pb::Reply> put, Duration timeout);

 private:
  bool has_room();
  Task<pb::Reply> time_ping(Peer& urgent, Duration timeout);

  Loop& loop_;
  std::multiset<Time> on_link_;  // When each copy was sent.
  Duration time_per_copy_{};     // Judged by the last ping that was answered.
  Signal arrived_;
};

}  // namespace tierswap
