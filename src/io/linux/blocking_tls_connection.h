// Whole messages over a TLS stream whose handshake is done, without an event loop. They are framed
// as in tls_connection.h.
#pragma once

#include <mutex>

#include "io/linux/busy_poll_policy.h"
#include "io/linux/tls_stream.h"
#include "io/network.h"

namespace tierswap {

// Decides for all of a network's blocking connections whether to poll for an answer.
class SharedBusyPoll {
 public:
  bool should_poll(Time now);

 private:
  std::mutex mutex_;
  BusyPollPolicy policy_;
};

std::unique_ptr<BlockingConnection> make_blocking_tls_connection(
    TlsStream stream, std::string peer, std::shared_ptr<SharedBusyPoll> busy_poll);

}  // namespace tierswap
