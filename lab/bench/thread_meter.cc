#include "bench/thread_meter.h"

#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "replay/run_clock.h"

namespace tierswap {

void ThreadMeter::sample(std::span<const pid_t> processes) {
  namespace fs = std::filesystem;
  const bool is_first = began_ == kNever;
  if (is_first) began_ = real_now();
  for (const pid_t process : processes) {
    std::error_code exited;
    for (fs::directory_iterator thread(fmt::format("/proc/{}/task", process), exited);
         thread != fs::directory_iterator(); thread.increment(exited)) {
      Duration::rep ran = 0;
      if (!(std::ifstream(thread->path() / "schedstat") >> ran)) continue;
      Used& used = threads_[thread->path()];
      used.last = Duration(ran);
      if (is_first) used.first = used.last;
    }
  }
  ended_ = real_now();
}

double ThreadMeter::busiest() const {
  double most = 0;
  for (const auto& [folder, used] : threads_)
    most = std::max(most, seconds(used.last - used.first) / seconds(ended_ - began_));
  return most;
}

}  // namespace tierswap
