#include "host/pager/fault_thread.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <sys/epoll.h>
#include <cstring>
#include "base/experiment.h"
#include "host/pager/tuning.h"
#include "io/linux/spare_cores.h"

namespace tierswap {
namespace {

Fd make_eventfd() {
  Fd made(::eventfd(0, EFD_CLOEXEC));
  if (!made) throw std::system_error(errno, std::generic_category());
  return made;
}

}  // namespace

FaultThread::FaultThread(const Userfaultfd& faults, CoreHandoff handoff,
                         GuestMemory::Observer& observer, OnError on_error)
    : faults_(faults),
      handoff_(std::move(handoff)),
      observer_(observer),
      closing_(make_eventfd()),
      epoll_([&] { Fd e(::epoll_create1(EPOLL_CLOEXEC)); epoll_event v{EPOLLIN | EPOLLET}; ::epoll_ctl(e.get(), EPOLL_CTL_ADD, closing_.get(), &v); v.events = EPOLLIN; ::epoll_ctl(e.get(), EPOLL_CTL_ADD, faults.fd(), &v); return e; }()),
      thread_([this, on_error = std::move(on_error)] {
        if (const Result<> ran = run(); !ran) on_error(ran.error());
      }) { poller_->add(faults_.fd(), *this); }

FaultThread::~FaultThread() { poller_->remove(faults_.fd()); is_closing_ = true; wake_own_thread(); }
void FaultThread::wake_own_thread() { ::eventfd_write(closing_.get(), 1); }
void FaultThread::set_polled(bool is_polled) {
  epoll_event event{is_polled ? 0 : EPOLLIN};
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, faults_.fd(), &event);
}
void FaultThread::serve_polled() {
  std::array<uffd_msg, tuning::kMaxFaultsAtOnce> buffer;
  if (const auto events = faults_.read(buffer)) std::ignore = serve(*events);
}

Result<> FaultThread::run() {
  ::pthread_setname_np(::pthread_self(), "faults");
  handoff_.start();
  std::array<uffd_msg, tuning::kMaxFaultsAtOnce> buffer;
  for (;;) {
    const uint32_t ready = await();
    if (is_closing_) return {};
    // A userfaultfd in blocking mode always polls with an error, which would make this loop spin.
    if ((ready & EPOLLERR) != 0) {
      return fail(Code::invalid, "the guest's userfaultfd must not block");
    }
    const Result<std::span<uffd_msg>> events = faults_.read(buffer);
    if (!events) return fail(events);
    if (Result<> served = serve(*events); !served) return served;
    poller_->note_fault();
  }
}

// A thread that is not on the faulting core has to be woken across cores, which polling avoids.
uint32_t FaultThread::await() {
  epoll_event event{};
  const Time began = std::chrono::steady_clock::now();
  const bool polls =
      !experiment::has('n') && !handoff_.can_follow() && last_wait_ < tuning::kFaultPollTime && has_spare_cores();
  handoff_.set_polling(polls);
  while (polls && std::chrono::steady_clock::now() < began + tuning::kFaultPollTime) {
    if (::epoll_wait(epoll_.get(), &event, 1, 0) > 0) return event.events;
    std::this_thread::yield();
  }
  handoff_.set_polling(experiment::has('n'));
  TEMP_FAILURE_RETRY(::epoll_wait(epoll_.get(), &event, 1, -1));
  last_wait_ = std::chrono::steady_clock::now() - began;
  return event.events;
}

Result<> FaultThread::serve(std::span<const uffd_msg> events) {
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
  const auto thread = static_cast<pid_t>(events[0].arg.pagefault.feat.ptid);
  if (experiment::is_poller) {
    bool bound = false;
    observer_.on_faults(std::span(faults).first(events.size()), [&] {
      int core = ::sched_getcpu();
      if (experiment::has('o')) {
        thread_local std::map<pid_t, Fd> stats;
        Fd& stat = stats[thread];
        if (!stat) stat = Fd(::open(("/proc/" + std::to_string(thread) + "/task/" + std::to_string(thread) + "/stat").c_str(), O_RDONLY));
        char text[1024]{};
        if (::pread(stat.get(), text, 1023, 0) <= 0) return;
        const char* at = std::strrchr(text, ')');
        for (int i = 2; i < 39; ++i) at = std::strchr(at, ' ') + 1;
        core = std::atoi(at);
      } else if (!experiment::has('b')) {
        return;
      }
      cpu_set_t one{};
      CPU_SET(core, &one);
      bound = ::sched_setaffinity(thread, sizeof one, &one) == 0;
    });
    static const cpu_set_t all = [] { cpu_set_t s; ::sched_getaffinity(::getpid(), sizeof s, &s); return s; }();
    if (bound) ::sched_setaffinity(thread, sizeof all, &all);
    return {};
  }
  observer_.on_faults(std::span(faults).first(events.size()),
                      [&] { handoff_.begin(thread, faults[0].page); });
  handoff_.end();
  return {};
}

}  // namespace tierswap
