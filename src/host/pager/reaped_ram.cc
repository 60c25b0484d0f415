#include "host/pager/reaped_ram.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/syscall.h>

#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "attach/memfd.h"
#include "base/units.h"

namespace tierswap {
namespace {

// Only an exit wakes the reaper, but a victim may get no core for that. Linux waits 2 s for it.
constexpr Duration kLookInterval = 20ms;
// The shard's loop may wait for the file's lock meanwhile. They are whole huge pages, since a punch
// clears a part of one in place, and a device may still be reading that.
constexpr off_t kSliceBytes = 4 * kHugePageSize;
// Fault threads have up to 2, and spin in the kernel while memory is out.
constexpr int kReaperPriority = 3;

// The kernel accepts this only for a process that is bound to exit, and whose own memory it may
// therefore drop. It answers ESRCH once that memory has gone.
bool is_dying(const Fd& process) {
  return ::syscall(SYS_process_mrelease, process.get(), 0) == 0 || errno == ESRCH ||
         errno == EAGAIN;
}

// Returns whether it has freed anything.
bool free_first_slice(const Fd& file) {
  const off_t data = ::lseek(file.get(), 0, SEEK_DATA);
  return data >= 0 && ::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                  data - data % kSliceBytes, kSliceBytes) == 0;
}

class Reaper {
 public:
  static Reaper& of_this_process() {
    static Reaper& reaper = *new Reaper;  // Its thread never ends.
    return reaper;
  }

  // Nothing is allocated under the lock, since that could keep the reaper waiting for memory.
  Result<> follow(const ReapedRam& ram) {
    if (Result<> running = start(); !running) return running;
    epoll_event once{.events = EPOLLIN | EPOLLONESHOT};
    if (::epoll_ctl(exits_.get(), EPOLL_CTL_ADD, ram.process().get(), &once) != 0)
      return fail_errno("cannot watch the guest's process");
    std::list added{&ram};
    const std::scoped_lock lock(mutex_);
    followed_.splice(followed_.end(), added);
    changed_.notify_all();
    return {};
  }

  void forget(const ReapedRam& ram) {
    std::list<const ReapedRam*> removed;
    std::unique_lock lock(mutex_);
    if (const auto place = std::ranges::find(followed_, &ram); place != followed_.end())
      removed.splice(removed.end(), followed_, place);
    changed_.wait(lock, [&] { return visited_ != &ram; });
  }

  Result<> start() {
    const std::scoped_lock lock(starting_);
    if (is_running_) return {};
    exits_ = Fd(::epoll_create1(EPOLL_CLOEXEC));
    if (!exits_) return fail_errno("cannot watch for guests' exits");
    // The daemon locks only the code that it has run, and none can be read in once memory is out.
    const Result<Fd> sample = create_memfd("tierswap-rehearsal", kSliceBytes);
    if (!sample) return fail(sample);
    std::ignore = ::pwrite(sample->get(), "x", 1, 0);
    free_first_slice(*sample);
    try {
      std::thread(&Reaper::run, this).detach();
    } catch (const std::system_error& error) {
      return fail_errno("cannot start the thread that frees RAM", error.code().value());
    }
    is_running_ = true;
    return {};
  }

 private:
  void run() {
    ::pthread_setname_np(::pthread_self(), "reaper");
    const sched_param priority{.sched_priority = kReaperPriority};
    ::sched_setscheduler(0, SCHED_FIFO, &priority);
    for (;;) {
      if (visit_each()) continue;
      epoll_event exited{};
      ::epoll_wait(exits_.get(), &exited, 1, kLookInterval / 1ms);
    }
  }

  // Dying guests take turns, so a large one does not delay the next. Returns whether any had pages.
  bool visit_each() {
    bool has_freed = false;
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return !followed_.empty(); });
    for (size_t left = followed_.size(); left > 0 && !followed_.empty(); --left) {
      const ReapedRam& ram = *(visited_ = followed_.front());
      followed_.splice(followed_.end(), followed_, followed_.begin());
      lock.unlock();
      has_freed |= is_dying(ram.process()) && free_first_slice(ram.file());
      lock.lock();
      visited_ = nullptr;
      changed_.notify_all();
    }
    return has_freed;
  }

  std::mutex starting_;
  bool is_running_ = false;
  Fd exits_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<const ReapedRam*> followed_;
  const ReapedRam* visited_ = nullptr;
};

}  // namespace

Result<> ReapedRam::start_reaper() { return Reaper::of_this_process().start(); }

Result<std::unique_ptr<ReapedRam>> ReapedRam::hold(Fd file, pid_t guest) {
  Fd process(static_cast<int>(::syscall(SYS_pidfd_open, guest, 0)));
  Result<> followed;
  if (!process && (errno == EMFILE || errno == ENFILE || errno == ENOMEM))
    followed = fail_errno("cannot open the guest's process");
  std::unique_ptr<ReapedRam> ram(new ReapedRam(std::move(file), std::move(process)));
  if (ram->process_) followed = Reaper::of_this_process().follow(*ram);
  if (!followed) return fail(Code::unreachable, "the host daemon " + followed.error().message);
  return ram;
}

ReapedRam::~ReapedRam() { Reaper::of_this_process().forget(*this); }

}  // namespace tierswap
