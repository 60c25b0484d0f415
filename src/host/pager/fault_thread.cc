#include "host/pager/fault_thread.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include "host/pager/tuning.h"
#include "io/linux/spare_cores.h"

namespace tierswap {
namespace {

// What the epoll instance reports, besides the ids of threads.
constexpr uint32_t kFaulted = 0;
constexpr uint32_t kClosing = UINT32_MAX;

int or_throw(int result) {
  if (result < 0) throw std::system_error(errno, std::generic_category());
  return result;
}

Fd make_epoll(int faults, int closing) {
  Fd epoll(or_throw(::epoll_create1(EPOLL_CLOEXEC)));
  for (const auto& [fd, tag] : {std::pair(faults, kFaulted), std::pair(closing, kClosing)}) {
    epoll_event event{.events = EPOLLIN, .data = {.u32 = tag}};
    or_throw(::epoll_ctl(epoll.get(), EPOLL_CTL_ADD, fd, &event));
  }
  return epoll;
}

}  // namespace

FaultThread::FaultThread(const Userfaultfd& faults, CoreHandoff handoff,
                         GuestMemory::Observer& observer, OnError on_error)
    : faults_(faults),
      handoff_(std::move(handoff)),
      observer_(observer),
      closing_(or_throw(::eventfd(0, EFD_CLOEXEC))),
      epoll_(make_epoll(faults.fd(), closing_.get())),
      thread_([this, on_error = std::move(on_error)] {
        if (const Result<> ran = run(); !ran) on_error(ran.error());
      }) {}

FaultThread::~FaultThread() { ::eventfd_write(closing_.get(), 1); }

Result<> FaultThread::run() {
  ::pthread_setname_np(::pthread_self(), "faults");
  handoff_.start();
  handoff_.report_migrations_to(epoll_);
  std::array<uffd_msg, tuning::kMaxFaultsAtOnce> buffer;
  for (;;) {
    const epoll_event ready = await();
    if (ready.data.u32 == kClosing) return {};
    if (ready.data.u32 != kFaulted) {
      const auto thread = static_cast<pid_t>(ready.data.u32);
      (ready.events & EPOLLHUP) != 0 ? handoff_.on_ended(thread) : handoff_.on_migrated(thread);
      continue;
    }
    // A userfaultfd in blocking mode always polls with an error, which would make this loop spin.
    if ((ready.events & EPOLLERR) != 0) {
      return fail(Code::invalid, "the guest's userfaultfd must not block");
    }
    const Result<std::span<uffd_msg>> events = faults_.read(buffer);
    if (!events) return fail(events);
    if (Result<> served = serve(*events); !served) return served;
  }
}

// A thread that is not on the faulting core has to be woken across cores, which polling avoids.
epoll_event FaultThread::await() {
  epoll_event ready{};
  const Time began = std::chrono::steady_clock::now();
  const bool polls =
      !handoff_.can_follow() && last_wait_ < tuning::kFaultPollTime && has_spare_cores();
  handoff_.set_polling(polls);
  while (polls && std::chrono::steady_clock::now() < began + tuning::kFaultPollTime) {
    if (::epoll_wait(epoll_.get(), &ready, 1, 0) > 0) return ready;
    std::this_thread::yield();
  }
  handoff_.set_polling(false);
  TEMP_FAILURE_RETRY(::epoll_wait(epoll_.get(), &ready, 1, -1));
  last_wait_ = std::chrono::steady_clock::now() - began;
  return ready;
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
  observer_.on_faults(std::span(faults).first(events.size()),
                      [&] { handoff_.begin(thread, faults[0].page); });
  handoff_.end();
  return {};
}

}  // namespace tierswap
