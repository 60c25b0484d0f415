// Decides whether a loop with nothing to do should poll instead of sleeping. Waking a thread costs
// more than serving a fault, so each request that someone waits for buys a moment of polling: a
// busy host polls all the time and an idle one never. Nor does one whose cores have better things
// to do.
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
  bool expects_requests(Time now) const { return now < until_; }
  bool should_poll(Time now);

 private:
  Cores cores_;
  Time until_;
  Time sampled_at_;
  Duration idled_{};
  bool cores_are_spare_ = false;
};

}  // namespace tierswap
