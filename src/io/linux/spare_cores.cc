#include "io/linux/spare_cores.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <mutex>
#include <sstream>
#include <utility>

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

// Only the cores that this process may use count. The number of runnable threads would be simpler,
// but includes many that have just gone to sleep.
Duration idle_time() {
  cpu_set_t allowed{};
  if (::sched_getaffinity(::getpid(), sizeof allowed, &allowed) != 0) return {};
  Duration total{};
  for (const auto& [core, time] : idle_times()) {
    if (CPU_ISSET(core, &allowed)) total += time;
  }
  return total / CPU_COUNT(&allowed);
}

}  // namespace

std::map<int, Duration> idle_times() {
  const Duration tick = Duration(1s) / ::sysconf(_SC_CLK_TCK);
  std::map<int, Duration> times;
  std::ifstream stat("/proc/stat");
  // After the line of totals, each core has one: "cpu7 user nice system idle iowait ...".
  std::string line;
  for (std::getline(stat, line); std::getline(stat, line) && line.starts_with("cpu");) {
    std::istringstream fields(line.substr(3));
    int core = 0;
    int64_t busy = 0, idle = 0, io_wait = 0;  // NOLINT(readability-isolate-declaration)
    fields >> core >> busy >> busy >> busy >> idle >> io_wait;
    times[core] = tick * (idle + io_wait);
  }
  return times;
}

SpareCores::Cores SpareCores::this_machine() { return {usable_cores(), idle_time}; }

bool SpareCores::exist(Time now) {
  if (cores_.usable < tuning::kMinCoresForBusyPoll) return false;
  if (now >= sampled_at_ + tuning::kIdleTimeSampleInterval) {
    const Duration idled = cores_.idled();
    exist_ = idled - idled_ >= tuning::kMinIdleShareForBusyPoll * (now - sampled_at_);
    idled_ = idled;
    sampled_at_ = now;
  }
  return exist_;
}

// No thread waits for another to take the sample.
bool has_spare_cores() {
  static std::mutex mutex;
  static std::atomic<bool> answer = false;
  if (const std::unique_lock lock(mutex, std::try_to_lock); lock) {
    static SpareCores cores;
    answer = cores.exist(std::chrono::steady_clock::now());
  }
  return answer;
}

// No thread waits for another to take the sample.
bool IdleCores::contains(int core, Time now) {
  if (now >= sampled_at_.load() + tuning::kIdleCoreSampleInterval) {
    if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) sample(now);
  }
  return core >= 0 && core < CPU_SETSIZE && is_idle_[core];
}

// After a long gap the mean says little about the present, so no core counts until the next sample.
void IdleCores::sample(Time now) {
  const Duration period = now - sampled_at_.load();
  if (period < tuning::kIdleCoreSampleInterval) return;
  sampled_at_ = now;
  for (const auto& [core, time] : read_()) {
    if (core >= CPU_SETSIZE) break;
    const Duration idled = time - std::exchange(idled_[core], time);
    is_idle_[core] = period < 4 * tuning::kIdleCoreSampleInterval &&
                     idled >= period * tuning::kMinShareOfIdleCore;
  }
}

bool is_mostly_idle(int core) {
  static IdleCores cores(idle_times);
  return cores.contains(core, std::chrono::steady_clock::now());
}

}  // namespace tierswap
