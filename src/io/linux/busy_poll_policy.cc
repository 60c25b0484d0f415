#include "io/linux/busy_poll_policy.h"

#include <sys/sysinfo.h>

#include <algorithm>
#include <fstream>

#include "io/linux/cores.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

double usable_cores() {
  const double cores = allowed_cores();
  // A container's share of time; "max" where there is no limit.
  double quota = 0;
  double period = 0;
  const bool limited = bool(std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period);
  return limited ? std::min(cores, quota / period) : cores;
}

// The count of runnable threads would be simpler, but includes many that have just gone to sleep.
Duration idle_time() {
  static const auto cores = static_cast<double>(::get_nprocs());
  double up = 0;
  double idle = 0;
  std::ifstream("/proc/uptime") >> up >> idle;
  return std::chrono::round<Duration>(std::chrono::duration<double>(idle / cores));
}

}  // namespace

BusyPollPolicy::Cores BusyPollPolicy::this_machine() { return {usable_cores(), idle_time}; }

void BusyPollPolicy::on_request(Time now) {
  until_ =
      std::min(std::max(until_, now) + tuning::kBusyPollPerRequest, now + tuning::kMaxBusyPoll);
}

bool BusyPollPolicy::should_poll(Time now) {
  if (!expects_requests(now) || cores_.usable < tuning::kMinCoresForBusyPoll) return false;
  if (now >= sampled_at_ + tuning::kIdleTimeSampleInterval) {
    const Duration idled = cores_.idled();
    has_idle_cores_ = idled - idled_ >= tuning::kMinIdleShareForBusyPoll * (now - sampled_at_);
    idled_ = idled;
    sampled_at_ = now;
  }
  return has_idle_cores_;
}

}  // namespace tierswap
