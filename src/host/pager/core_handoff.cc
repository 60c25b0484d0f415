#include "host/pager/core_handoff.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <charconv>
#include <cmath>
#include <filesystem>
#include <ranges>

#include "host/pager/tuning.h"
#include "io/linux/cores.h"

namespace tierswap {
namespace {

thread_local CoreHandoff* of_this_thread = nullptr;

cpu_set_t only(int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  return cores;
}

bool includes(const cpu_set_t& all, const cpu_set_t& some) {
  cpu_set_t both{};
  CPU_AND(&both, &all, &some);
  return CPU_EQUAL(&both, &some);
}

// By its number in proc(5). The second field is a name that may hold anything but ends in ')'.
int64_t stat_field(std::string_view stat, int number) {
  auto fields =
      stat.substr(stat.rfind(')') + 1) | std::views::split(' ') | std::views::drop(number - 2);
  int64_t value = -1;
  if (fields.begin() == fields.end()) return value;
  const std::string_view field(*fields.begin());
  std::from_chars(field.data(), field.data() + field.size(), value);
  return value;
}

int64_t stat_field(const Fd& stat, int number) {
  std::array<char, 1024> buffer;
  const ssize_t length = ::pread(stat.get(), buffer.data(), buffer.size(), 0);
  return stat_field({buffer.data(), static_cast<size_t>(std::max<ssize_t>(length, 0))}, number);
}

Duration time_since_boot() {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

constexpr int kUsualPriority = 1;

void set_own_priority(int real_time_priority) {
  const sched_param wanted{.sched_priority = real_time_priority};
  ::sched_setparam(0, &wanted);
}

// An affinity that someone else has set in the meantime stays.
void restore(pid_t thread, const CoreHandoff::Pinned& pinned) {
  const cpu_set_t bound = only(pinned.core);
  cpu_set_t found{};
  if (::sched_getaffinity(thread, sizeof found, &found) == 0 && CPU_EQUAL(&found, &bound))
    ::sched_setaffinity(thread, sizeof pinned.affinity, &pinned.affinity);
}

}  // namespace

void CoreHandoff::start() {
  of_this_thread = this;
  update_priority();
  read_allowed_cores();
  release_after_crash();
}

// The thread has run while it was bound, so the threads that have been started since may have
// inherited that. One of those may start another during the first round.
void CoreHandoff::release_after_crash() {
  constexpr int kStartTimeField = 22;
  const Pinned left = pinned_;
  if (left.thread <= 0) return;
  if (open_stat(left.thread)) restore(left.thread, left);
  const int64_t bound_at = left.since_boot / (Duration(1s) / ::sysconf(_SC_CLK_TCK));
  const std::string tasks = fmt::format("/proc/self/fd/{}/task", process_.get());
  for (int round = 0; round < 2; ++round) {
    std::error_code error;
    for (std::filesystem::directory_iterator task(tasks, error);
         !error && task != std::filesystem::directory_iterator(); task.increment(error)) {
      const std::string name = task->path().filename();
      pid_t thread = 0;
      std::from_chars(name.data(), name.data() + name.size(), thread);
      const Fd stat = open_stat(thread);
      if (stat && stat_field(stat, kStartTimeField) >= bound_at) restore(thread, left);
    }
  }
  pinned_.thread = 0;
}

void CoreHandoff::begin(pid_t thread, PageNo page) {
  core_to_follow_ = kNoCore;
  if (!is_permitted_ || !may_be_real_time_) return;
  const Time began = std::chrono::steady_clock::now();
  const FaultingThread& faulting = look_up(thread);
  const int core = faulting.core;
  const bool is_other_thread = std::exchange(last_thread_, thread) != thread;
  const bool is_other_core = std::exchange(last_core_, core) != core;
  turn_taking_ =
      std::lerp(turn_taking_, is_other_thread && is_other_core ? 1 : 0, tuning::kTurnTakingWeight);
  if (core == kNoCore || !CPU_ISSET(core, &allowed_)) return;
  if (turn_taking_ >= tuning::kMaxTurnTakingToFollow) return;
  core_to_follow_ = core;
  if (!is_real_time_) return;
  if (core != ::sched_getcpu()) {
    // A real-time thread may have driven both threads from that core since it was looked up.
    if (faulting.seen_at < began) threads_.at(thread).seen_at = {};
    if (look_up(thread).core == core) move_to(core);
  }
  own_core_ = ::sched_getcpu();
  if (core == own_core_ && faulting.is_guests) awaited_ = page;
}

CoreHandoff::Binding::Binding(PageRange pages) {
  CoreHandoff* handoff = of_this_thread;
  if (handoff == nullptr || handoff->awaited_ < pages.first || handoff->awaited_ >= pages.end())
    return;
  handoff->awaited_.reset();
  handoff->bind(handoff->last_thread_);
}

CoreHandoff::Binding::~Binding() {
  if (of_this_thread != nullptr) of_this_thread->release();
}

void CoreHandoff::end() {
  awaited_.reset();
  const Time now = std::chrono::steady_clock::now();
  if (now >= period_began_ + tuning::kRealTimePeriod) {
    // A wait for the pool takes no core from anyone, so only CPU time counts.
    const Duration busy = thread_cpu_time() - cpu_time_;
    cpu_time_ += busy;
    is_too_busy_ = busy >= (now - std::exchange(period_began_, now)) * tuning::kMaxRealTimeShare;
    update_priority();
    read_allowed_cores();
  }
}

void CoreHandoff::set_polling(bool is_polling) {
  is_polling_ = is_polling;
  update_priority();
}

// Without the privilege this fails, and the thread keeps the daemon's priority.
void CoreHandoff::update_priority() {
  const bool on = may_be_real_time_ && !is_polling_ && !is_too_busy_;
  if (is_real_time_ == on) return;
  const sched_param lowest{.sched_priority = on ? kUsualPriority : 0};
  may_be_real_time_ = ::sched_setscheduler(0, on ? SCHED_FIFO : SCHED_OTHER, &lowest) == 0;
  if (may_be_real_time_) is_real_time_ = on;
}

bool CoreHandoff::may_bind(const cpu_set_t& affinity, int core) const {
  return CPU_ISSET(core, &affinity) && (CPU_COUNT(&affinity) == 1 || includes(affinity, allowed_));
}

// The affinity is read each time, so that an operator's change to it is not undone. The kernel may
// have moved this thread too, if its core was taken from the daemon.
void CoreHandoff::bind(pid_t thread) {
  cpu_set_t& affinity = to_release_.affinity;
  if (::sched_getcpu() != own_core_ || ::sched_getaffinity(thread, sizeof affinity, &affinity) != 0)
    return;
  if (!may_bind(affinity, own_core_) || CPU_COUNT(&affinity) == 1) return;
  to_release_.thread = thread;
  to_release_.core = own_core_;
  to_release_.since_boot = time_since_boot();
  pinned_ = to_release_;
  set_own_priority(kUsualPriority + 1);
  const cpu_set_t here = only(own_core_);
  if (::sched_setaffinity(thread, sizeof here, &here) != 0 && errno == EPERM) is_permitted_ = false;
  if (::sched_getcpu() != own_core_) release();
}

void CoreHandoff::release() {
  const pid_t thread = std::exchange(to_release_.thread, 0);
  if (thread == 0) return;
  restore(thread, to_release_);
  pinned_.thread = 0;
  set_own_priority(kUsualPriority);
}

Fd CoreHandoff::open_stat(pid_t thread) const {
  const std::string path = fmt::format("task/{}/stat", thread);
  return Fd(::openat(process_.get(), path.c_str(), O_RDONLY | O_CLOEXEC));
}

// KVM leaves most faults to a worker of the kernel, which runs on the virtual processor's core. A
// real-time thread counts as having no core, since it could keep this thread from running there.
const CoreHandoff::FaultingThread& CoreHandoff::look_up(pid_t thread) {
  constexpr int kFlagsField = 9;
  constexpr int kKernelThreadFlag = 0x00200000;
  constexpr int kProcessorField = 39;
  constexpr int kRealTimePriorityField = 40;
  if (threads_.size() >= tuning::kMaxFollowedThreads && !threads_.contains(thread)) {
    threads_.erase(std::ranges::min_element(
        threads_, {}, [](const auto& known) { return known.second.seen_at; }));
  }
  FaultingThread& known = threads_[thread];
  const Time now = std::chrono::steady_clock::now();
  if (now < known.seen_at + tuning::kCoreCheckInterval) return known;
  if (!known.stat) {
    known.stat = open_stat(thread);
    known.is_guests = bool(known.stat);
  }
  if (!known.stat) {
    known.stat = Fd(::open(fmt::format("/proc/{}/stat", thread).c_str(), O_RDONLY | O_CLOEXEC));
  }
  std::array<char, 1024> buffer;
  const ssize_t length = ::pread(known.stat.get(), buffer.data(), buffer.size(), 0);
  const std::string_view stat(buffer.data(), std::max<ssize_t>(length, 0));
  const bool is_relevant =
      known.is_guests || (stat_field(stat, kFlagsField) & kKernelThreadFlag) != 0;
  known.seen_at = now;
  known.core = is_relevant && stat_field(stat, kRealTimePriorityField) == 0
                   ? static_cast<int>(stat_field(stat, kProcessorField))
                   : kNoCore;
  cpu_set_t affinity{};
  ::sched_getaffinity(thread, sizeof affinity, &affinity);
  if (known.core != kNoCore && !may_bind(affinity, known.core)) known.core = kNoCore;
  return known;
}

// The daemon's main thread has the affinity that the operator gave the daemon.
void CoreHandoff::read_allowed_cores() {
  ::sched_getaffinity(::getpid(), sizeof allowed_, &allowed_);
}

void CoreHandoff::move_to(int core) {
  read_allowed_cores();
  if (!CPU_ISSET(core, &allowed_)) return;
  const cpu_set_t there = only(core);
  ::sched_setaffinity(0, sizeof there, &there);
  ::sched_setaffinity(0, sizeof allowed_, &allowed_);
}

}  // namespace tierswap
