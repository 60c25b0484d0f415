// Threads that encrypt, send, receive and decrypt for a loop's connections of one kind of traffic,
// so that a page fault never waits behind bulk data. Each connection stays on one thread, which
// passes whole messages to and from the loop in order. The threads sleep while nothing is sent.
//
// Only the loop may call this and its connections, and the loop must outlive them.
#pragma once

#include "io/linux/tls_connection.h"

namespace tierswap {

class IoThreads {
 public:
  // Each thread follows the key files for itself, to learn of revocations.
  static Result<IoThreads> start(LinuxLoop& loop, const TlsFiles& files, Traffic traffic,
                                 size_t count);

  // Of all I/O threads of this process; see LinuxLoop::longest_turn(). Any thread may ask.
  static Duration longest_turn();

  bool empty() const { return threads_.empty(); }
  // Gives the stream to the thread that has the fewest. It must have no transfer in progress.
  Result<std::unique_ptr<Connection>> adopt(TlsStream stream, TlsKeys& keys);

 private:
  struct Thread;
  class Proxy;

  explicit IoThreads(LinuxLoop& loop) : loop_(&loop) {}

  LinuxLoop* loop_;
  std::vector<std::shared_ptr<Thread>> threads_;  // Shared with their connections.
};

}  // namespace tierswap
