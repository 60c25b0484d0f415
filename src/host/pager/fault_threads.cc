#include "host/pager/fault_threads.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "io/linux/spare_cores.h"

namespace tierswap {
namespace {

Time now() { return std::chrono::steady_clock::now(); }

bool watch(const Fd& epoll, int fd, uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = fd}};
  return ::epoll_ctl(epoll.get(), EPOLL_CTL_ADD, fd, &event) == 0;
}

}  // namespace

FaultThreads::FaultThreads(const Userfaultfd& faults, const Fd& process, Pinned& pinned,
                           GuestMemory::Observer& observer, OnError on_error)
    : faults_(faults),
      observer_(observer),
      on_error_(std::move(on_error)),
      closing_(::eventfd(0, EFD_CLOEXEC)),
      epoll_(::epoll_create1(EPOLL_CLOEXEC)) {
  for (CoreHandoff::Pinned& one : pinned) threads_.push_back({CoreHandoff(process, one)});
  start(0);
}

FaultThreads::~FaultThreads() {
  close();
  for (Thread& thread : threads_) {
    if (thread.running.joinable()) thread.running.join();
  }
}

void FaultThreads::start(size_t number) {
  if (number == threads_.size() || threads_[number].running.joinable()) return;
  threads_[number].running = std::thread([this, number] {
    if (const Result<> ran = run(number); !ran) on_error_(ran.error());
    close();
  });
}

void FaultThreads::close() { ::eventfd_write(closing_.get(), 1); }

Result<> FaultThreads::run(size_t number) {
  // An edge wakes one thread, whereas a level wakes them all in turn.
  if (number == 0 &&
      !(watch(epoll_, closing_.get(), EPOLLIN) && watch(epoll_, faults_.fd(), EPOLLIN | EPOLLET))) {
    return fail_errno("the host daemon cannot wait for the guest's faults");
  }
  ::pthread_setname_np(::pthread_self(), "faults");
  threads_[number].handoff.start();
  std::array<uffd_msg, tuning::kMaxFaultsAtOnce> buffer;
  for (;;) {
    const Result<bool> has_faults = await_faults(threads_[number]);
    if (!has_faults) return fail(has_faults);
    if (!*has_faults) return {};
    const Result<std::span<uffd_msg>> events = faults_.read(buffer);
    if (!events) return fail(events);
    if (events->size() == buffer.size()) {
      // There may be more. This has epoll look again, as if there had been another edge.
      epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.fd = faults_.fd()}};
      ::epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, faults_.fd(), &event);
    }
    if (Result<> served = serve(number, *events); !served) return served;
  }
}

// False if the thread is to end. A thread that is not on the faulting core has to be woken across
// cores, which polling avoids.
Result<bool> FaultThreads::await_faults(Thread& thread) {
  std::array<epoll_event, 2> ready;
  int count = 0;
  const Time began = now();
  if (!thread.handoff.can_follow() && thread.last_wait < tuning::kFaultPollTime &&
      has_spare_cores() && !one_polls_.exchange(true)) {
    thread.handoff.set_polling(true);
    while ((count = ::epoll_wait(epoll_.get(), ready.data(), ready.size(), 0)) <= 0 &&
           now() < began + tuning::kFaultPollTime) {
      std::this_thread::yield();
    }
    one_polls_ = false;
  }
  if (count <= 0) thread.handoff.set_polling(false);
  while (count <= 0) count = ::epoll_wait(epoll_.get(), ready.data(), ready.size(), -1);
  thread.last_wait = now() - began;
  for (const epoll_event& event : std::span(ready).first(count)) {
    if (event.data.fd == closing_.get()) return false;
    // A userfaultfd in blocking mode always polls with an error.
    if ((event.events & EPOLLERR) != 0) {
      return fail(Code::invalid, "the guest's userfaultfd must not block");
    }
  }
  return true;
}

Result<> FaultThreads::serve(size_t number, std::span<const uffd_msg> events) {
  if (events.empty()) return {};
  std::array<Fault, tuning::kMaxFaultsAtOnce> faults;
  for (size_t i = 0; i < events.size(); ++i) {
    const std::optional<PageNo> page = faults_.faulted_page(events[i]);
    if (!page) {
      return fail(Code::invalid, "the guest's userfaultfd reports more than its memory's faults");
    }
    const uint64_t flags = events[i].arg.pagefault.flags;
    const bool writes = (flags & UFFD_PAGEFAULT_FLAG_WRITE) != 0;
    faults[i] = {*page, writes ? Fault::Kind::write_hole : Fault::Kind::read_hole};
    if ((flags & UFFD_PAGEFAULT_FLAG_WP) != 0) faults[i].kind = Fault::Kind::write_protected;
  }
  Thread& thread = threads_[number];
  const auto faulting = static_cast<pid_t>(events[0].arg.pagefault.feat.ptid);
  observer_.on_faults(std::span(faults).first(events.size()),
                      [&] { thread.handoff.begin(faulting); });
  thread.handoff.end();
  const pid_t before = std::exchange(thread.last_served, faulting);
  if (before != 0 && before != faulting) start(number + 1);
  return {};
}

}  // namespace tierswap
