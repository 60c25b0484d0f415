#include "io/linux/busy_poll_policy.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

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

// Only the cores that this thread may use count. The number of runnable threads would be simpler,
// but includes many that have just gone to sleep.
Duration idle_time() {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  std::ifstream stat("/proc/stat");
  int64_t ticks = 0;
  // After the line of totals, each core has one: "cpu7 user nice system idle iowait ...".
  std::string line;
  for (std::getline(stat, line); std::getline(stat, line) && line.starts_with("cpu");) {
    std::istringstream fields(line.substr(3));
    int64_t core = 0, busy = 0, idle = 0, io_wait = 0;  // NOLINT(readability-isolate-declaration)
    fields >> core >> busy >> busy >> busy >> idle >> io_wait;
    if (CPU_ISSET(core, &allowed)) ticks += idle + io_wait;
  }
  return Duration(1s) / ::sysconf(_SC_CLK_TCK) * ticks / CPU_COUNT(&allowed);
}

}  // namespace

BusyPollPolicy::Cores BusyPollPolicy::this_machine() { return {usable_cores(), idle_time}; }

void BusyPollPolicy::on_request(Time now) {
  until_ =
      std::min(std::max(until_, now) + tuning::kBusyPollPerRequest, now + tuning::kMaxBusyPoll);
}

bool BusyPollPolicy::should_poll(Time now) {
  if (now >= until_ || cores_.usable < tuning::kMinCoresForBusyPoll) return false;
  if (now >= sampled_at_ + tuning::kIdleTimeSampleInterval) {
    const Duration idled = cores_.idled();
    has_idle_cores_ = idled - idled_ >= tuning::kMinIdleShareForBusyPoll * (now - sampled_at_);
    idled_ = idled;
    sampled_at_ = now;
  }
  return has_idle_cores_;
}

}  // namespace tierswap
