// Tells whether the cores that this process may use have time to spare, so that a thread may poll
// where it would otherwise sleep.
#pragma once

#include <functional>

#include "base/units.h"

namespace tierswap {

// It belongs to one thread.
class SpareCores {
 public:
  struct Cores {
    double usable = 0;
    std::function<Duration()> idled;  // How long one of them has been idle so far, on average.
  };

  static Cores this_machine();
  explicit SpareCores(Cores cores = this_machine()) : cores_(std::move(cores)) {}

  bool exist(Time now);

 private:
  Cores cores_;
  Time sampled_at_;
  Duration idled_{};
  bool exist_ = false;
};

// The same for any thread, from one sample that they all share.
bool has_spare_cores();

}  // namespace tierswap
