#include "io/linux/busy_poll_policy.h"

#include <sched.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <fstream>

namespace tierswap {
namespace {

constexpr Duration kBoughtByRequest = 1ms;
constexpr Duration kLongestPoll = 50ms;
constexpr Duration kSampleInterval = 100ms;
constexpr double kLeastCores = 4;
constexpr double kLeastIdleShare = 0.2;

double usable_cores() {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  const double cores = CPU_COUNT(&allowed);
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
  until_ = std::min(std::max(until_, now) + kBoughtByRequest, now + kLongestPoll);
}

bool BusyPollPolicy::should_poll(Time now) {
  if (!expects_requests(now) || cores_.usable < kLeastCores) return false;
  if (now >= sampled_at_ + kSampleInterval) {
    const Duration idled = cores_.idled();
    cores_are_spare_ = idled - idled_ >= kLeastIdleShare * (now - sampled_at_);
    idled_ = idled;
    sampled_at_ = now;
  }
  return cores_are_spare_;
}

}  // namespace tierswap
