#include "io/linux/vigil.h"

#include <sched.h>

#include <algorithm>
#include <fstream>

namespace tierswap {
namespace {

constexpr Duration kBoughtByRequest = 1ms;
constexpr Duration kLongestVigil = 50ms;
constexpr Duration kSampleInterval = 20ms;
constexpr double kSampleWeight = 0.2;
constexpr double kLeastCores = 4;
constexpr double kMostBusyShare = 0.75;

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

double runnable_threads() {
  double average = 0;
  int runnable = 0;
  std::ifstream("/proc/loadavg") >> average >> average >> average >> runnable;
  return runnable;
}

}  // namespace

Vigil::Cores Vigil::this_machine() { return {usable_cores(), runnable_threads}; }

void Vigil::on_request(Time now) {
  until_ = std::min(std::max(until_, now) + kBoughtByRequest, now + kLongestVigil);
}

bool Vigil::should_poll(Time now) {
  if (!expects_requests(now) || cores_.usable < kLeastCores) return false;
  if (now >= next_sample_) {
    wanted_ += kSampleWeight * (cores_.wanted() - wanted_);
    next_sample_ = now + kSampleInterval;
  }
  return wanted_ <= kMostBusyShare * cores_.usable;
}

}  // namespace tierswap
