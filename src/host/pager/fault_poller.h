// Polls for the faults of all of a host's guests, while they are frequent and a core is to spare.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <condition_variable>
#include <thread>
#include <vector>

#include "io/linux/busy_poll_policy.h"
#include "io/linux/fd.h"

namespace tierswap {

class FaultPoller {
 public:
  class Guest {
   public:
    virtual ~Guest() = default;
    virtual void serve_polled() = 0;
    virtual void wake_own_thread() = 0;
    virtual void set_polled(bool is_polled) = 0;
  };

  static std::shared_ptr<FaultPoller> of_this_process();
  FaultPoller();
  ~FaultPoller();

  void add(int faults, Guest& guest);
  void remove(int faults);
  void note_fault();

 private:
  struct Member {
    Guest* guest;
    int serving = 0;
  };

  void run();
  void poll();
  void serve(int faults, std::unique_lock<std::mutex>& lock);
  void set_on(bool is_on);
  void update_standby();

  Fd faults_;
  Fd standby_;
  Fd start_;
  std::mutex mutex_;
  std::condition_variable served_;
  std::map<int, Member> members_;
  BusyPollPolicy policy_;
  bool is_on_ = false;
  bool has_spinner_ = false;
  size_t serving_ = 0;
  std::atomic<bool> is_closing_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace tierswap
