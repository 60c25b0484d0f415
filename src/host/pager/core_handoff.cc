#include "host/pager/core_handoff.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <charconv>
#include <ranges>

#include "host/pager/tuning.h"
#include "io/linux/cores.h"

#include "base/ztrace.h"
namespace tierswap {
namespace {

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
int stat_field(std::string_view stat, int number) {
  auto fields =
      stat.substr(stat.rfind(')') + 1) | std::views::split(' ') | std::views::drop(number - 2);
  int value = -1;
  if (fields.begin() == fields.end()) return value;
  const std::string_view field(*fields.begin());
  std::from_chars(field.data(), field.data() + field.size(), value);
  return value;
}

}  // namespace

void CoreHandoff::start() {
  self_ = gettid();
  set_real_time(true);
  move_to(kNoCore);
  to_release_ = pinned_;
  if (to_release_.thread > 0 && open_stat(to_release_.thread)) release();
  to_release_.thread = 0;
}

void CoreHandoff::begin(pid_t thread) {
  began_ = std::chrono::steady_clock::now();
  {
    static thread_local int last;
    static thread_local double mix;
    mix = mix * .9 + .1 * (std::exchange(last, thread) != thread);
    remote_ =
        mix > .2 || (own_core_ == kNoCore && is_real_time_) || (!is_real_time_ && getenv("ZC"));
  }
  if (!is_permitted_ || !is_real_time_ || (zmode & 32)) {
    next_core_ = kNoCore;
    return;
  }
  repeats_ = std::exchange(last_thread_, thread) == thread ? repeats_ + 1 : 0;
  // The affinity is read each time, so that an operator's change to it is not undone.
  cpu_set_t& affinity = to_release_.affinity;
  int core = core_of(thread);
  if (core != kNoCore && ::sched_getaffinity(thread, sizeof affinity, &affinity) != 0) {
    core = kNoCore;
  }
  const bool is_bound_already = CPU_COUNT(&affinity) == 1;
  if (!is_bound_already && !includes(affinity, allowed_)) core = kNoCore;
  next_core_ = repeats_ >= tuning::kFaultsBeforeFollowing ? core : own_core_;
  if (zmode & 16) {
    static thread_local int last;
    if (std::exchange(last, core) != core && own_core_ != kNoCore) next_core_ = own_core_;
  }
  if ((zmode & 8) && core != own_core_) move_to(core);
  if ((core != own_core_ && !(zmode & 1024)) || core == kNoCore || is_bound_already ||
      !CPU_ISSET(core, &affinity)) {
    return;
  }
  to_release_.thread = thread;
  to_release_.core = core;
  pinned_ = to_release_;
  const cpu_set_t here = only(core);
  if (::sched_setaffinity(thread, sizeof here, &here) != 0 && errno == EPERM) {
    is_permitted_ = false;
    next_core_ = kNoCore;
  }
}

void CoreHandoff::follow(pid_t thread) {
  began_ = std::chrono::steady_clock::now();
  threads_[thread].seen_at = {};
  int c = core_of(thread);
  if (c != own_core_) move_to(c);
}
// Moving takes longer than waking the guest from here, so it is done afterwards.
void CoreHandoff::end() {
  release();
  if (next_core_ != own_core_) move_to(next_core_);
  const Time now = std::chrono::steady_clock::now();
  if (now < period_began_ + tuning::kRealTimePeriod) return;
  // A wait for the pool takes no core from anyone, so only CPU time counts.
  const Duration busy = thread_cpu_time() - cpu_time_;
  cpu_time_ += busy;
  set_real_time(busy < (now - period_began_) * tuning::kMaxRealTimeShare);
  period_began_ = now;
}

// Without the privilege this fails, and the thread keeps the daemon's priority.
void CoreHandoff::set_real_time(bool on) {
  if (is_real_time_ == on) return;
  const sched_param lowest{.sched_priority = on ? 1 : 0};
  if (::sched_setscheduler(0, on ? SCHED_FIFO : SCHED_OTHER, &lowest) == 0) is_real_time_ = on;
}

// An affinity that someone else has set in the meantime stays.
void CoreHandoff::release() {
  const pid_t thread = std::exchange(to_release_.thread, 0);
  if (thread == 0) return;
  const cpu_set_t bound = only(to_release_.core);
  cpu_set_t found{};
  if (::sched_getaffinity(thread, sizeof found, &found) == 0 && CPU_EQUAL(&found, &bound)) {
    ::sched_setaffinity(thread, sizeof to_release_.affinity, &to_release_.affinity);
  }
  pinned_.thread = 0;
}

Fd CoreHandoff::open_stat(pid_t thread) const {
  const std::string path = fmt::format("task/{}/stat", thread);
  return Fd(::openat(process_.get(), path.c_str(), O_RDONLY | O_CLOEXEC));
}

// A real-time thread counts as having no core, since it could keep this thread from running there.
int CoreHandoff::core_of(pid_t thread) {
  constexpr int kProcessorField = 39;
  constexpr int kRealTimePriorityField = 40;
  if (threads_.size() >= tuning::kMaxFollowedThreads && !threads_.contains(thread)) {
    threads_.erase(std::ranges::min_element(
        threads_, {}, [](const auto& known) { return known.second.seen_at; }));
  }
  GuestThread& known = threads_[thread];
  if (began_ < known.seen_at + (zmode & 1 ? 0ms : tuning::kCoreCheckInterval)) return known.core;
  if (!known.stat) known.stat = open_stat(thread);
  std::array<char, 1024> buffer;
  const ssize_t length = ::pread(known.stat.get(), buffer.data(), buffer.size(), 0);
  const std::string_view stat(buffer.data(), std::max<ssize_t>(length, 0));
  known.seen_at = began_;
  known.core =
      stat_field(stat, kRealTimePriorityField) == 0 ? stat_field(stat, kProcessorField) : kNoCore;
  return known.core;
}

// The daemon's main thread has the affinity that the operator gave the daemon.
void CoreHandoff::move_to(int core) {
  ::sched_getaffinity(::getpid(), sizeof allowed_, &allowed_);
  if (core != kNoCore && !CPU_ISSET(core, &allowed_)) core = kNoCore;
  if (std::exchange(own_core_, core) == core) return;
  const cpu_set_t cores = core == kNoCore ? allowed_ : only(core);
  ::sched_setaffinity(self_, sizeof cores, &cores);
}

}  // namespace tierswap
