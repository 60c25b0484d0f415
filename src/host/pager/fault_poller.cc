#include "host/pager/fault_poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "base/experiment.h"
#include "host/pager/tuning.h"

namespace tierswap {
namespace {

void watch(const Fd& epoll, int operation, int fd, uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = fd}};
  ::epoll_ctl(epoll.get(), operation, fd, &event);
}

}  // namespace

std::shared_ptr<FaultPoller> FaultPoller::of_this_process() {
  static std::mutex mutex;
  static std::weak_ptr<FaultPoller> shared;
  const std::scoped_lock lock(mutex);
  std::shared_ptr<FaultPoller> poller = shared.lock();
  if (!poller) shared = poller = std::make_shared<FaultPoller>();
  return poller;
}

FaultPoller::FaultPoller()
    : faults_(::epoll_create1(EPOLL_CLOEXEC)),
      standby_(::epoll_create1(EPOLL_CLOEXEC)),
      start_(::eventfd(0, EFD_CLOEXEC)) {
  watch(standby_, EPOLL_CTL_ADD, faults_.get(), 0);
  watch(standby_, EPOLL_CTL_ADD, start_.get(), EPOLLIN | EPOLLET);
  for (int i = 0; i < 4; ++i) threads_.emplace_back([this] { run(); });
}

FaultPoller::~FaultPoller() {
  is_closing_ = true;
  watch(standby_, EPOLL_CTL_MOD, start_.get(), EPOLLIN);
  ::eventfd_write(start_.get(), 1);
}

void FaultPoller::add(int faults, Guest& guest) {
  const std::scoped_lock lock(mutex_);
  members_[faults] = {&guest};
  watch(faults_, EPOLL_CTL_ADD, faults, is_on_ ? EPOLLIN | EPOLLET : EPOLLET);
  guest.set_polled(is_on_);
}

void FaultPoller::remove(int faults) {
  std::unique_lock lock(mutex_);
  watch(faults_, EPOLL_CTL_DEL, faults, 0);
  served_.wait(lock, [&] { return members_.at(faults).serving == 0; });
  members_.erase(faults);
}

void FaultPoller::note_fault() {
  if (experiment::has('P') && !is_on_) ::eventfd_write(start_.get(), 1);
}

void FaultPoller::run() {
  ::pthread_setname_np(::pthread_self(), "fault poller");
  experiment::is_poller = true;
  while (!is_closing_) {
    epoll_event event;
    if (::epoll_wait(standby_.get(), &event, 1, -1) == 1) poll();
  }
}

void FaultPoller::poll() {
  std::unique_lock lock(mutex_);
  for (;;) {
    const bool spins = !has_spinner_;
    if (spins) {
      set_on(experiment::has('P') && !is_closing_);
      if (!is_on_) return;
      has_spinner_ = true;
      update_standby();
    }
    lock.unlock();
    epoll_event event;
    bool found = false;
    while (!(found = ::epoll_wait(faults_.get(), &event, 1, 0) == 1) && spins &&
           experiment::has('P') && !is_closing_) {
      if (experiment::has('y')) std::this_thread::yield();
    }
    lock.lock();
    if (spins) has_spinner_ = false;
    if (!found && !spins) return;
    update_standby();
    if (found) serve(event.data.fd, lock);
  }
}

void FaultPoller::serve(int faults, std::unique_lock<std::mutex>& lock) {
  const auto found = members_.find(faults);
  if (found == members_.end()) return;
  Member& member = found->second;
  if (serving_ + 1 == 4) return member.guest->wake_own_thread();
  ++serving_, ++member.serving;
  lock.unlock();
  member.guest->serve_polled();
  lock.lock();
  --serving_, --member.serving;
  served_.notify_all();
}

void FaultPoller::set_on(bool is_on) {
  if (std::exchange(is_on_, is_on) == is_on) return;
  for (const auto& [faults, member] : members_) {
    watch(faults_, EPOLL_CTL_MOD, faults, is_on ? EPOLLIN | EPOLLET : EPOLLET);
    member.guest->set_polled(is_on);
  }
}

void FaultPoller::update_standby() {
  watch(standby_, EPOLL_CTL_MOD, faults_.get(), has_spinner_ ? 0 : EPOLLIN | EPOLLET);
}

}  // namespace tierswap
