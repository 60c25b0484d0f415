#include "host/pager/thread_stat.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <charconv>
#include <filesystem>
#include <ranges>

namespace tierswap {

std::vector<pid_t> threads_of(const Fd& process) {
  const std::string tasks = fmt::format("/proc/self/fd/{}/task", process.get());
  std::vector<pid_t> threads;
  std::error_code error;
  for (std::filesystem::directory_iterator task(tasks, error);
       !error && task != std::filesystem::directory_iterator(); task.increment(error)) {
    const std::string name = task->path().filename();
    std::from_chars(name.data(), name.data() + name.size(), threads.emplace_back());
  }
  return threads;
}

Fd ThreadStat::open(const Fd& process, pid_t thread) {
  const std::string path = fmt::format("task/{}/stat", thread);
  return Fd(::openat(process.get(), path.c_str(), O_RDONLY | O_CLOEXEC));
}

std::optional<ThreadStat> ThreadStat::read(const Fd& file) {
  ThreadStat stat;
  if (::pread(file.get(), stat.text_.data(), stat.text_.size() - 1, 0) <= 0) return std::nullopt;
  return stat;
}

bool ThreadStat::is_kernels() const {
  constexpr int kKernelThreadFlag = 0x00200000;
  return (field(9) & kKernelThreadFlag) != 0;
}

bool ThreadStat::began_after(Duration since_boot) const {
  return field(22) >= since_boot / (Duration(1s) / ::sysconf(_SC_CLK_TCK));
}

// The second field is a name that may hold anything but ends in ')'.
int64_t ThreadStat::field(int number) const {
  const std::string_view text(text_.data());
  auto fields =
      text.substr(text.rfind(')') + 1) | std::views::split(' ') | std::views::drop(number - 2);
  int64_t value = 0;
  if (fields.begin() == fields.end()) return value;
  const std::string_view found(*fields.begin());
  std::from_chars(found.data(), found.data() + found.size(), value);
  return value;
}

}  // namespace tierswap
