// A guest's connection to whichever daemon serves its VM. A background thread acts on the daemon's
// notices, and reconnects whenever the connection breaks. PagedMemory owns it. `on_stop` and
// `on_release` are called on that thread.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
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
    std::function<void()> on_release;
    bool waits_for_daemon = false;
  };

  // Returns once the daemon has admitted the guest.
  static Result<std::unique_ptr<DaemonLink>> open(Options options);
  ~DaemonLink();

  // Returns once a daemon has freed the pages, or false if the guest has been released. Any thread
  // may call it.
  [[nodiscard]] bool free(PageRange pages);

 private:
  explicit DaemonLink(Options options) : options_(std::move(options)) {}
  Result<> lock();
  Result<> connect();
  Result<> follow_next_notice();
  void advise(PageRange pages, int advice) const;
  Result<> reconnect();
  void reconnect_loop();
  bool closes_within(int milliseconds) const;

  Options options_;
  Fd lock_;
  Fd socket_;
  Fd closing_;  // An eventfd that tells the thread to end.

  std::mutex one_free_at_a_time_;
  std::mutex mutex_;  // For the next three members, and for sending on `socket_`.
  bool admitted_ = false;
  bool is_released_ = false;
  std::optional<PageRange> freeing_;
  std::condition_variable freed_;

  std::jthread thread_;
};

}  // namespace tierswap
