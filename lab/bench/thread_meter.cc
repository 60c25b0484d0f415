#include "bench/thread_meter.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "replay/run_clock.h"

namespace tierswap {

void ThreadMeter::sample(std::span<const pid_t> processes) {
  const bool is_first = began_ == kNever;
  if (is_first) began_ = real_now();
  for (const pid_t process : processes) sample(process, is_first);
  ended_ = real_now();
}

void ThreadMeter::sample(pid_t process, bool is_first) {  // NOLINT(misc-no-recursion)
  namespace fs = std::filesystem;
  std::error_code exited;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", process), exited);
       thread != fs::directory_iterator(); thread.increment(exited)) {
    Duration::rep ran = 0;
    if (!(std::ifstream(thread->path() / "schedstat") >> ran)) continue;
    Used& used = threads_[thread->path()];
    used.last = Duration(ran);
    std::getline(std::ifstream(thread->path() / "comm"), used.name);
    if (is_first) used.first = used.last;
    std::ifstream children(thread->path() / "children");
    for (pid_t child = 0; children >> child;) sample(child, is_first);
  }
}

double ThreadMeter::share(const Used& used) const {
  return seconds(used.last - used.first) / seconds(ended_ - began_);
}

double ThreadMeter::busiest() const {
  double most = 0;
  for (const auto& [folder, used] : threads_) most = std::max(most, share(used));
  return most;
}

std::string ThreadMeter::name_of_busiest() const {
  const auto found =
      std::ranges::max_element(threads_, {}, [this](const auto& it) { return share(it.second); });
  return found == threads_.end() ? "" : found->second.name;
}

std::map<std::string, ThreadLoad> ThreadMeter::by_name() const {
  std::map<std::string, ThreadLoad> loads;
  for (const auto& [folder, used] : threads_) {
    ThreadLoad& load = loads[used.name];
    load = {load.cores + share(used), std::max(load.busiest, share(used))};
  }
  return loads;
}

double ThreadMeter::cores() const {
  double sum = 0;
  for (const auto& [folder, used] : threads_) sum += share(used);
  return sum;
}

}  // namespace tierswap
