// Decides whether an idle event loop should poll instead of sleeping. Waking a thread costs more
// than serving a page fault, so each request that a guest waits for extends polling by a
// millisecond. A busy host therefore polls all the time, and an idle one never does. Nor does a
// host that is short of cores. It belongs to its loop.
#pragma once

#include <functional>

#include "base/units.h"

namespace tierswap {

class BusyPollPolicy {
 public:
  struct Cores {
    double usable = 0;
    std::function<Duration()> idled;  // How long one of them has been idle so far, on average.
  };

  static Cores this_machine();
  explicit BusyPollPolicy(Cores cores = this_machine()) : cores_(std::move(cores)) {}

  void on_request(Time now);
  bool should_poll(Time now);

 private:
  Cores cores_;
  Time until_;
  Time sampled_at_;
  Duration idled_{};
  bool has_idle_cores_ = false;
};

}  // namespace tierswap
