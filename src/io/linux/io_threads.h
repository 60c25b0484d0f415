// Threads that encrypt, send, receive and decrypt for a loop's bulk connections, so that a page
// fault on the loop never waits behind those bytes. Each connection stays on one thread, which
// passes whole messages to and from the loop in order. The threads sleep while nothing is sent.
//
// Only the loop may call this and its connections, and the loop must outlive them.
#pragma once

#include "io/linux/tls_connection.h"

namespace tierswap {

class IoThreads {
 public:
  // Each thread follows the key files for itself, to learn of revocations.
  static Result<IoThreads> start(LinuxLoop& loop, const TlsFiles& files, size_t count);

  bool empty() const { return threads_.empty(); }
  // Gives the stream to the thread that has the fewest. It must have no transfer in progress.
  Result<std::unique_ptr<Connection>> adopt(TlsStream stream, TlsKeys& keys, bool direct = false);

 private:
  struct Thread;
  class Proxy;

  explicit IoThreads(LinuxLoop& loop) : loop_(&loop) {}

  std::shared_ptr<Thread> reader_;
  LinuxLoop* loop_;
  std::vector<std::shared_ptr<Thread>> threads_;  // Shared with their connections.
};

}  // namespace tierswap
