#pragma clang diagnostic ignored "-Wmisleading-indentation"
#include "host/pager/fault_thread.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <set>

#include "host/pager/tuning.h"

#include "base/ztrace.h"
namespace tierswap {

FaultThread::FaultThread(const Userfaultfd& faults, CoreHandoff handoff,
                         GuestMemory::Observer& observer, OnError on_error)
    : faults_(faults),
      handoff_(std::move(handoff)),
      observer_(observer),
      closing_(::eventfd(0, EFD_CLOEXEC)),
      thread_([this, on_error = std::move(on_error)] {
        if (const Result<> ran = run(); !ran) on_error(ran.error());
      }) {}

static std::mutex gm;
static std::set<FaultThread*> live;
static int zep() {
  static int ep = [] {
    int e = epoll_create1(0);
    if (getenv("ZP"))
      std::thread([e] {
        pthread_setname_np(pthread_self(), "poller");
        sched_param p{};
        sched_setscheduler(0, SCHED_OTHER, &p);
        for (;;) {
          zpick();
          zmode |= zmode & 384 ? 64 : 0;
          if (!(zmode & 64)) {
            usleep(370000 - znow() % 370000000 / 1000);
            continue;
          }
          epoll_event ev;
          if (epoll_wait(e, &ev, 1, 0) != 1) continue;
          if (zmode & 128)
            for (auto t = znow() + 6000; znow() < t;) {
            }
          std::scoped_lock l(gm);
          auto* t = (FaultThread*)ev.data.ptr;
          if (live.contains(t)) t->once();
        }
      }).detach();
    return e;
  }();
  return ep;
}
void FaultThread::once() {
  std::unique_lock l(m_, std::try_to_lock);
  if (!l) return;
  zmark(0);
  zcur.v[2] = sched_getcpu();
  std::array<uffd_msg, 8> buffer;
  auto e = faults_.read(buffer);
  if (e && !e->empty()) {
    (void)serve(*e);
    if (zmode & 512) handoff_.follow((*e)[0].arg.pagefault.feat.ptid);
  }
}
FaultThread::~FaultThread() {
  {
    std::scoped_lock l(gm);
    live.erase(this);
    epoll_ctl(zep(), EPOLL_CTL_DEL, faults_.fd(), nullptr);
  }
  ::eventfd_write(closing_.get(), 1);
}

Result<> FaultThread::run() {
  if (!closing_) return fail(Code::io, "the host daemon has no file descriptor left");
  ::pthread_setname_np(::pthread_self(), "faults");
  {
    std::scoped_lock l(gm);
    live.insert(this);
    epoll_event ev{EPOLLIN, {this}};
    epoll_ctl(zep(), EPOLL_CTL_ADD, faults_.fd(), &ev);
  }
  handoff_.start();
  std::array<uffd_msg, tuning::kMaxFaultsAtOnce> buffer;
  for (;;) {
    std::array<pollfd, 2> waits{{{closing_.get(), POLLIN, 0}, {faults_.fd(), POLLIN, 0}}};
    zpick();
    if ((zmode & 32768) && handoff_.remote_) {
      handoff_.remote_ = false;
      handoff_.rt(false);
      for (auto until = znow() + 300000; znow() < until && ::poll(waits.data(), 2, 0) == 0;)
        sched_yield();
      if (waits[1].revents == 0) handoff_.rt(true);
    }
    if (waits[1].revents == 0 &&
        ::poll(waits.data(), zmode & 64 ? 1 : 2, 371 - znow() % 370000000 / 1000000) <= 0)
      continue;
    std::scoped_lock l(m_);
    zmark(0);
    zcur.v[2] = sched_getcpu();
    if (waits[0].revents != 0) return {};
    // A userfaultfd in blocking mode always polls with an error, which would make this loop spin.
    if ((waits[1].revents & POLLERR) != 0) {
      return fail(Code::invalid, "the guest's userfaultfd must not block");
    }
    const Result<std::span<uffd_msg>> events = faults_.read(buffer);
    if (!events) return fail(events);
    if (Result<> served = serve(*events); !served) return served;
  }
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
  zmark(1);
  zcur.v[0] = events[0].arg.pagefault.feat.ptid;
  zcur.v[1] = -1;
  zcur.v[4] = zmode;
  if (!(zmode & 64))
    zhook = [&] { handoff_.begin(static_cast<pid_t>(events[0].arg.pagefault.feat.ptid)); };
  if (!(zmode & 2)) zrun();
  zmark(2);
  observer_.on_faults(std::span(faults).first(events.size()));
  zrun();
  zmark(8);
  if (!(zmode & 64)) handoff_.end();
  zmark(9);
  zflush("d");
  return {};
}

}  // namespace tierswap
