// The calling end of a connection to one node. It connects by itself, pings when the line is quiet,
// and reconnects with jitter. It never sends a request twice.
#pragma once

#include <functional>

#include "base/task.h"
#include "format/messages.pb.h"
#include "io/loop.h"
#include "io/network.h"

namespace tierswap {

// A reply's error, if it carries one.
Result<> outcome(const pb::Reply& reply);

class Peer {
 public:
  // `name` is what the node's certificate must say. `on_change` is called from the loop whenever
  // responsive() or connections() has changed.
  Peer(Loop& loop, Network& network, std::string name, std::string address,
       std::function<void()> on_change = {});
  ~Peer();

  // Sends at once, or as soon as the present attempt to connect succeeds. No answer in time, or a
  // broken connection, gives a reply with the code `unreachable`.
  Future<pb::Reply> call(pb::Request request, Duration timeout);

  // Connected, and not overdue with a ping or an answer. A paused node fails this within 0.3 s of a
  // call.
  bool responsive() const;

  // Counts the connections made. When it changes, the node may have restarted.
  uint64_t connections() const;
};

}  // namespace tierswap
