// Decides whether an idle event loop should poll instead of sleeping. Waking a thread costs more
// than serving a page fault, so each request that a guest waits for extends polling by a
// millisecond. A busy host therefore polls all the time, and an idle one never does. Nor does a
// host that is short of cores. It belongs to its loop.
#pragma once

#include <algorithm>

#include "io/linux/spare_cores.h"
#include "io/linux/tuning.h"

namespace tierswap {

class BusyPollPolicy {
 public:
  explicit BusyPollPolicy(SpareCores::Cores cores = SpareCores::this_machine())
      : spare_cores_(std::move(cores)) {}

  void on_request(Time now, Duration extension = tuning::kBusyPollPerRequest) {
    until_ = std::min(std::max(until_, now) + extension, now + tuning::kMaxBusyPoll);
  }
  bool should_poll(Time now) { return now < until_ && spare_cores_.exist(now); }

 private:
  SpareCores spare_cores_;
  Time until_;
};

}  // namespace tierswap
