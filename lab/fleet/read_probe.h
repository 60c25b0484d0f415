// Times reads as a fault thread makes them: from a thread and on connections of its own. An
// emulated host's own reads also wait for a loop that it shares with other hosts, which says
// nothing about the pool. The probe repeats a few of them, and leaves checking the bytes to those.
//
// It belongs to that host's loop, and lives until its process ends.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "fleet/figures.h"
#include "io/network.h"
#include "replay/run_clock.h"

namespace tierswap {

class ReadProbe {
 public:
  ReadProbe(Network& network, const RunClock& clock, FlatHistogram& times);

  // The host has sent this encoded read.
  void note_read(const std::string& address, const Bytes& request);

 private:
  struct Node {
    Bytes
        request;  // Empty once it has been repeated, so a node that the host avoids is left alone.
    std::unique_ptr<BlockingConnection> connection;
    bool needs_connection = true;
  };

  Task<> connect(std::string address, Node& node);
  void run();
  void repeat_read(Node& node, std::unique_lock<std::mutex>& lock);

  Network& network_;
  const RunClock& clock_;
  FlatHistogram& times_;
  std::mutex mutex_;
  std::map<std::string, Node> nodes_;  // By address.
  Scope connecting_;
  std::jthread thread_;
};

}  // namespace tierswap
