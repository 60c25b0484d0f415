#include "host/pager/faulting_threads.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>

#include <algorithm>

#include "host/pager/tuning.h"

namespace tierswap {
namespace {

std::optional<int> core_of_kernel_worker(pid_t thread) {
  const auto stat = ThreadStat::read(
      Fd(::open(fmt::format("/proc/{}/stat", thread).c_str(), O_RDONLY | O_CLOEXEC)));
  cpu_set_t affinity{};
  ::sched_getaffinity(thread, sizeof affinity, &affinity);
  if (!stat || !stat->is_kernels() || CPU_COUNT(&affinity) != 1) return std::nullopt;
  return stat->core();
}

}  // namespace

FaultingThreads::Place FaultingThreads::locate(pid_t thread, Time since) {
  if (!threads_.contains(thread) && !strangers_.contains(thread)) {
    if (Fd stat = ThreadStat::open(process_, thread)) {
      add(thread, std::move(stat));
    } else if (errno == ENOENT) {
      if (strangers_.size() >= tuning::kMaxKnownKernelWorkers) strangers_.clear();
      strangers_[thread] = core_of_kernel_worker(thread);
    } else {
      return {};
    }
  }
  if (const auto known = threads_.find(thread); known != threads_.end())
    return place_of(thread, known->second, since);
  const std::optional<int> core = strangers_.at(thread);
  return core ? processor_on(*core, since) : Place{};
}

FaultingThreads::Place FaultingThreads::place_of(pid_t thread, GuestThread& known, Time since) {
  if (known.seen_at >= since) return known.place;
  known.seen_at = std::chrono::steady_clock::now();
  const auto stat = ThreadStat::read(known.stat);
  known.place = stat ? Place{stat->core(), thread, stat->is_real_time()} : Place{};
  ::sched_getaffinity(thread, sizeof known.place.affinity, &known.place.affinity);
  return known.place;
}

// A wrong guess is replaced by the next processor in turn.
FaultingThreads::Place FaultingThreads::processor_on(int core, Time since) {
  const auto is_processor = [](const auto& known) { return known.second.is_processor; };
  auto guess = std::find_if(threads_.lower_bound(guessed_processor_), threads_.end(), is_processor);
  if (guess == threads_.end()) guess = std::ranges::find_if(threads_, is_processor);
  if (guess != threads_.end()) {
    const Place found = place_of(guess->first, guess->second, since);
    if (found.core == core) return found;
    guessed_processor_ = guess->first + 1;
    if (!found.core) threads_.erase(guess);
  }
  find_processors();
  return {core};
}

FaultingThreads::GuestThread& FaultingThreads::add(pid_t thread, Fd stat) {
  if (threads_.size() >= tuning::kMaxFollowedThreads && !threads_.contains(thread)) {
    threads_.erase(std::ranges::min_element(threads_, {}, [](const auto& known) {
      return std::pair(known.second.is_processor, known.second.seen_at);
    }));
  }
  return threads_.try_emplace(thread, std::move(stat)).first->second;
}

void FaultingThreads::find_processors() {
  const Time now = std::chrono::steady_clock::now();
  if (now < next_search_) return;
  const std::vector<pid_t> all = threads_of(process_);
  next_search_ = now + std::ssize(all) * tuning::kProcessorSearchIntervalPerThread;
  size_t found = 0;
  for (const pid_t thread : all) {
    Fd file = ThreadStat::open(process_, thread);
    if (const auto stat = ThreadStat::read(file); !stat || !stat->has_run_a_guest()) continue;
    if (++found == tuning::kMaxFollowedThreads) return;
    add(thread, std::move(file)).is_processor = true;
  }
}

}  // namespace tierswap
