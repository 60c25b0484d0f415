// A guest's connection to whichever daemon serves its VM, which a background thread
// reconnects whenever it breaks. PagedMemory owns it. `on_stop` is called on that thread.
#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "attach/protocol.h"

namespace tierswap {

class DaemonLink {
 public:
  struct Options {
    std::string socket;
    attach::Hello hello;
    std::vector<int> descriptors;  // They outlive the link.
    std::function<void(const Error&)> on_stop;
    bool waits_for_daemon = false;
  };

  // Returns once the daemon has admitted the guest.
  static Result<std::unique_ptr<DaemonLink>> open(Options options);
  ~DaemonLink();

 private:
  explicit DaemonLink(Options options) : options_(std::move(options)) {}
  Result<> lock();
  Result<> connect();
  Result<> next_reply();
  Result<> reconnect();
  void reconnect_loop();
  bool closes_within(int milliseconds) const;

  Options options_;
  Fd lock_;
  Fd socket_;
  Fd closing_;  // An eventfd that tells the thread to end.
  std::thread thread_;
};

}  // namespace tierswap
