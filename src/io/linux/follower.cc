#include "io/linux/follower.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>

#include <array>
#include <charconv>

namespace tierswap {
namespace {

// The core is the 37th field after the thread's name, which may itself hold anything.
int core_in(const Fd& stat) {
  std::array<char, 1024> buffer;
  const ssize_t length = ::pread(stat.get(), buffer.data(), buffer.size(), 0);
  const std::string_view line(buffer.data(), std::max<ssize_t>(length, 0));
  size_t at = line.rfind(')');
  for (int field = 0; field < 37 && at != line.npos; ++field) at = line.find(' ', at + 1);
  int core = -1;
  if (at != line.npos) std::from_chars(line.data() + at + 1, line.data() + line.size(), core);
  return core;
}

}  // namespace

Follower::Follower(int watched, pid_t process, Serve serve)
    : watched_(watched),
      process_(process),
      serve_(std::move(serve)),
      stop_(::eventfd(0, EFD_CLOEXEC)),
      thread_(std::bind_front(&Follower::run, this)) {}

void Follower::follow(pid_t thread) { followed_ = thread; }

void Follower::run(const std::stop_token& stop) {
  const std::stop_callback interrupt(stop, [this] { ::eventfd_write(stop_.get(), 1); });
  ::pthread_setname_np(::pthread_self(), "follower");
  const sched_param urgent{.sched_priority = 1};
  ::sched_setscheduler(0, SCHED_FIFO, &urgent);
  std::array<pollfd, 2> waits{{{watched_, POLLIN, 0}, {stop_.get(), POLLIN, 0}}};
  while (!stop.stop_requested()) {
    if (::poll(waits.data(), waits.size(), -1) <= 0) continue;
    if (!serve_(stop)) return;
    catch_up();
    ::sched_setscheduler(0, SCHED_FIFO, &urgent);
  }
}

void Follower::catch_up() {
  if (std::exchange(opened_, followed_) != followed_) {
    const std::string path = fmt::format("/proc/{}/task/{}/stat", process_, followed_);
    stat_ = Fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  }
  const int core = core_in(stat_);
  if (core < 0 || core >= CPU_SETSIZE || core == std::exchange(core_, core)) return;
  cpu_set_t only{};
  CPU_SET(core, &only);
  ::sched_setaffinity(0, sizeof only, &only);
}

}  // namespace tierswap
