#include "host/pager/core_handoff.h"

#include <unistd.h>

#include <cmath>

#include "base/trial.h"
#include "host/pager/tuning.h"
#include "io/linux/cores.h"
#include "io/linux/spare_cores.h"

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

Duration time_since_boot() {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

constexpr int kMovingPriority = 1;
constexpr int kUsualPriority = 2;

void set_own_priority(int real_time_priority) {
  const sched_param wanted{.sched_priority = real_time_priority};
  ::sched_setparam(0, &wanted);
}

// An affinity that someone else has set in the meantime stays.
void restore(pid_t thread, const CoreHandoff::Pinned& pinned) {
  const cpu_set_t bound = only(pinned.core);
  cpu_set_t found{};
  if (::sched_getaffinity(thread, sizeof found, &found) == 0 && (CPU_EQUAL(&found, &bound) || (trial::bits & 7) == 6))
    ::sched_setaffinity(thread, sizeof pinned.affinity, &pinned.affinity);
}

}  // namespace

void CoreHandoff::start() {
  of_this_thread = this;
  trial::marks = reinterpret_cast<int64_t*>((reinterpret_cast<uintptr_t>(&pinned_) & ~4095UL) + trial::kOffset);
  update_priority();
  read_allowed_cores();
  release_after_crash();
}

// The thread has run while it was bound, so the threads that have been started since may have
// inherited that. One of those may start another during the first round.
void CoreHandoff::release_after_crash() {
  const Pinned left = pinned_;
  if (left.thread <= 0) return;
  for (int round = 0; round < 2; ++round) {
    for (const pid_t thread : threads_of(process_)) {
      const auto stat = ThreadStat::read(ThreadStat::open(process_, thread));
      if (stat && (thread == left.thread || stat->began_after(left.since_boot)))
        restore(thread, left);
    }
  }
  pinned_.thread = 0;
}

void CoreHandoff::begin(pid_t thread, PageNo page) {
  can_follow_ = false;
  awaited_.reset();
  if (!is_permitted_ || !may_be_real_time_) return;
  const int mode = trial::bits & 7;
  thread_local int home = -1;
  static std::atomic<int> count;
  thread_local const int number = count++;
  const int wanted = mode == 2 || mode == 3 || mode >= 6 ? trial::core(trial::host * 2) : mode >= 4 ? trial::core(trial::host * 2 + number % 2) : -1;
  if (wanted != std::exchange(home, wanted)) {
    if (home >= 0) trial::pin(home); else ::sched_setaffinity(0, sizeof allowed_, &allowed_);
    trial::note(trial::remote, 2);
  }
  if (mode == 7) { can_follow_ = true; return; }
  if ((mode >= 1 && mode <= 6 && thread == last_thread_ && is_real_time_) || may_bring_back(thread)) {
    --faults_until_check_;
    can_follow_ = true;
    own_core_ = ::sched_getcpu();
    awaited_ = page;
  } else if (follow(thread)) {
    awaited_ = page;
  }
}

bool CoreHandoff::may_bring_back(pid_t thread) const {
  return thread == last_thread_ && faults_until_check_ > 0 && is_real_time_ &&
         is_mostly_idle(::sched_getcpu());
}

// Returns whether that is a thread of the guest's, and this one is now on its core.
bool CoreHandoff::follow(pid_t thread) {
  faults_until_check_ = 0;
  const Time began = std::chrono::steady_clock::now();
  const FaultingThreads::Place place = look_up(thread, began - tuning::kCoreCheckInterval);
  const std::optional<int> core = place.core;
  const bool is_other_thread = std::exchange(last_thread_, thread) != thread;
  const bool is_other_core = std::exchange(last_core_, core) != core;
  turn_taking_ =
      std::lerp(turn_taking_, is_other_thread && is_other_core ? 1 : 0, tuning::kTurnTakingWeight);
  if (!core || turn_taking_ >= tuning::kMaxTurnTakingToFollow) return false;
  can_follow_ = true;
  if (!is_real_time_) return false;
  // A real-time thread may have driven both threads from that core since it was looked up.
  if (core != ::sched_getcpu() && threads_.locate(thread, began).core == core) move_to(*core);
  own_core_ = ::sched_getcpu();
  if (core != own_core_ || !place.is_guests) return false;
  if (CPU_COUNT(&place.affinity) > 1) faults_until_check_ = tuning::kFaultsPerCoreCheck;
  return true;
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

CoreHandoff::Binding::operator bool() const {
  return of_this_thread != nullptr && of_this_thread->to_release_.thread != 0;
}

void CoreHandoff::end() {
  awaited_.reset();
  if (trial::on(13) && ++faults_in_period_ < tuning::kMinFaultsPerRealTimePeriod && !is_too_busy_) return;
  const Time now = std::chrono::steady_clock::now();
  if (now >= period_began_ + tuning::kRealTimePeriod) {
    faults_in_period_ = 0;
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
  const sched_param usual{.sched_priority = on ? kUsualPriority : 0};
  may_be_real_time_ = ::sched_setscheduler(0, on ? SCHED_FIFO : SCHED_OTHER, &usual) == 0;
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
  cpu_set_t here = only(own_core_);
  if ((trial::bits & 7) == 6) here = affinity, CPU_CLR(trial::core(0), &here), CPU_CLR(own_core_, &here);
  if (::sched_setaffinity(thread, sizeof here, &here) != 0 && errno == EPERM) is_permitted_ = false;
  if (::sched_getcpu() != own_core_) release();
}

void CoreHandoff::release() {
  const pid_t thread = std::exchange(to_release_.thread, 0);
  if (thread == 0) return;
  restore(thread, to_release_);
  pinned_.thread = 0;
}

// A thread that is not to be followed counts as having no core. A real-time thread is one, since it
// could keep this thread from running there.
FaultingThreads::Place CoreHandoff::look_up(pid_t thread, Time since) {
  const FaultingThreads::Place place = threads_.locate(thread, since);
  if (!place.core || !CPU_ISSET(*place.core, &allowed_)) return {};
  if (!place.is_guests) return place;
  if (place.is_real_time || !may_bind(place.affinity, *place.core)) return {};
  return place;
}

// The daemon's main thread has the affinity that the operator gave the daemon.
void CoreHandoff::read_allowed_cores() {
  ::sched_getaffinity(::getpid(), sizeof allowed_, &allowed_);
}

void CoreHandoff::move_to(int core) {
  trial::marks[trial::remote] |= 1;
  read_allowed_cores();
  if (!CPU_ISSET(core, &allowed_)) return;
  const cpu_set_t there = only(core);
  set_own_priority(kMovingPriority);
  ::sched_setaffinity(0, sizeof there, &there);
  ::sched_setaffinity(0, sizeof allowed_, &allowed_);
  set_own_priority(kUsualPriority);
}

}  // namespace tierswap
