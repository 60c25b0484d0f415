#include "host/pager/housekeeping_cores.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "host/pager/thread_stat.h"
#include "host/pager/tuning.h"
#include "io/linux/spare_cores.h"
#include "io/linux/thread_pool.h"

namespace tierswap {
namespace {

// As FaultThread and NbdExport name them.
constexpr std::string_view kFaultThread = "faults";
constexpr std::string_view kSwapDiskThread = "nbd";

HousekeepingCores::Usage usage_of_this_machine() {
  timespec used{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return {idle_times(), std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec)};
}

cpu_set_t last_of(cpu_set_t cores, int count) {
  for (int core = 0; CPU_COUNT(&cores) > count; ++core) CPU_CLR(core, &cores);
  return cores;
}

}  // namespace

HousekeepingCores::HousekeepingCores()
    : HousekeepingCores(tuning::kHousekeepingCores, tuning::kMinCoresForHousekeeping,
                        usage_of_this_machine) {}

HousekeepingCores::HousekeepingCores(int count, int min_allowed, std::function<Usage()> read_usage)
    : count_(count),
      min_allowed_(min_allowed),
      read_usage_(std::move(read_usage)),
      process_(::open("/proc/self", O_PATH | O_DIRECTORY | O_CLOEXEC)) {}

Task<> HousekeepingCores::update_loop(Loop& loop) {
  for (;;) {
    update(loop.now());
    co_await loop.sleep(tuning::kHousekeepingInterval);
  }
}

// Once a thread's affinity has been set, the kernel no longer widens it along with its cpuset. So
// from then on, every change to the daemon's cores is passed on here.
void HousekeepingCores::update(Time now) {
  cpu_set_t allowed{};
  if (::sched_getaffinity(::getpid(), sizeof allowed, &allowed) != 0) return;
  const bool is_small = CPU_COUNT(&allowed) < min_allowed_;
  if (is_small && !was_ever_confined_) return;

  const cpu_set_t few = last_of(allowed, count_);
  if (!has_room(few, now)) confine_from_ = now + tuning::kHousekeepingCalmTime;
  const bool are_threads_new = list_threads();
  const bool confines = !is_small && now >= confine_from_ &&
                        std::ranges::count(threads_, kFaultThread, &Thread::name) > 0;
  const bool has_changed =
      confines != is_confined_ || are_threads_new || !CPU_EQUAL(&allowed, &allowed_);
  allowed_ = allowed;
  is_confined_ = confines;
  was_ever_confined_ |= confines;
  if (!has_changed || !was_ever_confined_) return;
  for (const auto& [id, name] : threads_) {
    // A VM's own thread must be freed, since it has inherited the affinity of the shard's loop.
    const bool is_free =
        name == kFaultThread || name == kSwapDiskThread || name.ends_with(ThreadPool::kBurstSuffix);
    const cpu_set_t& cores = confines && !is_free ? few : allowed;
    if (id != ::getpid()) ::sched_setaffinity(id, sizeof cores, &cores);
  }
}

bool HousekeepingCores::has_room(const cpu_set_t& few, Time now) {
  Usage before = std::exchange(usage_, read_usage_());
  const Duration period = now - std::exchange(sampled_at_, now);
  if (before.idle_by_core.empty()) return false;
  Duration idled{};
  for (const auto& [core, time] : usage_.idle_by_core) {
    if (CPU_ISSET(core, &few)) idled += time - before.idle_by_core[core];
  }
  return idled >= period * count_ * tuning::kMinHousekeepingIdleShare &&
         usage_.daemon - before.daemon <= period * tuning::kMaxDaemonCoresToConfine;
}

// A thread names itself just after it has started, so the names are read until they stay the same.
bool HousekeepingCores::list_threads() {
  const std::vector<pid_t> ids = threads_of(process_);
  if (!were_threads_new_ && std::ranges::equal(ids, threads_, {}, {}, &Thread::id)) return false;
  std::vector<Thread> found;
  for (const pid_t id : ids) {
    found.push_back({id});
    std::ifstream(fmt::format("/proc/self/task/{}/comm", id)) >> found.back().name;
  }
  were_threads_new_ = std::exchange(threads_, found) != found;
  return were_threads_new_;
}

}  // namespace tierswap
