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
  return {strangers_.at(thread)};
}

FaultingThreads::Place FaultingThreads::place_of(pid_t thread, GuestThread& known, Time since) {
  if (known.seen_at >= since) return known.place;
  known.seen_at = std::chrono::steady_clock::now();
  const auto stat = ThreadStat::read(known.stat);
  known.place = stat ? Place{stat->core(), true, stat->is_real_time()} : Place{};
  ::sched_getaffinity(thread, sizeof known.place.affinity, &known.place.affinity);
  return known.place;
}

void FaultingThreads::add(pid_t thread, Fd stat) {
  if (threads_.size() >= tuning::kMaxFollowedThreads) {
    threads_.erase(std::ranges::min_element(
        threads_, {}, [](const auto& known) { return known.second.seen_at; }));
  }
  threads_.try_emplace(thread, std::move(stat));
}

}  // namespace tierswap
