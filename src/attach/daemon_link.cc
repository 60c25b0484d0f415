#include "attach/daemon_link.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include "attach/quiet_thread.h"
#include "attach/tuning.h"

namespace tierswap {
namespace {

std::unexpected<Error> no_daemon(const std::string& socket) {
  const std::string what =
      "no host daemon answers at " + socket + "; is the VM added, and its host up?";
  return fail(Code::unreachable, fail_errno(what).error().message);
}

bool was_removed(const Fd& file) {
  struct stat status{};
  return ::fstat(file.get(), &status) == 0 && status.st_nlink == 0;
}

}  // namespace

Result<std::unique_ptr<DaemonLink>> DaemonLink::open(Options options) {
  std::unique_ptr<DaemonLink> link(new DaemonLink(std::move(options)));
  link->closing_ = Fd(::eventfd(0, EFD_CLOEXEC));
  if (!link->closing_) return fail_errno("cannot make an eventfd");
  if (const Result<> locked = link->lock(); !locked) return fail(locked);
  Result<> admitted = link->connect();
  while (link->options_.waits_for_daemon && failed_with(admitted, Code::unreachable)) {
    admitted = link->reconnect();
  }
  if (!admitted) return fail(admitted);

  Result<std::jthread> thread = start_quiet_thread([&own = *link] { own.reconnect_loop(); });
  if (!thread) return fail(thread);
  link->thread_ = std::move(*thread);
  return link;
}

DaemonLink::~DaemonLink() {
  if (!thread_.joinable()) return;
  ::eventfd_write(closing_.get(), 1);
  thread_.join();
  lock_ = Fd();  // Before the socket closes, which is when the daemon checks the lock.
}

Result<> DaemonLink::lock() {
  const std::string path = attach::lock_path(options_.socket);
  lock_ = Fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock_) return no_daemon(options_.socket);
  const Result<> locked = attach::take_lock(lock_);
  if (locked) return {};
  if (!failed_with(locked, Code::conflict))
    return fail(locked.error().code, path + ": " + locked.error().message);
  return fail(Code::conflict, "the VM at " + options_.socket + " has a guest already");
}

bool DaemonLink::free(PageRange pages) {
  const std::scoped_lock turn(one_free_at_a_time_);
  std::unique_lock lock(mutex_);
  freeing_ = pages;
  if (admitted_) attach::send_free(socket_, pages);
  freed_.wait(lock, [this] { return !freeing_ || is_released_; });
  return !freeing_;
}

Result<> DaemonLink::connect() {
  {
    const std::scoped_lock lock(mutex_);
    admitted_ = false;
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  options_.socket.copy(address.sun_path, sizeof address.sun_path - 1);
  socket_ = Fd(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::connect(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return no_daemon(options_.socket);
  }
  const Result<> sent = attach::send_hello(socket_, options_.hello, options_.descriptors);
  return sent ? follow_next_notice() : sent;
}

Result<> DaemonLink::follow_next_notice() {
  std::array<pollfd, 2> waits{{{closing_.get(), POLLIN, 0}, {socket_.get(), POLLIN, 0}}};
  TEMP_FAILURE_RETRY(::poll(waits.data(), waits.size(), -1));
  if (waits[0].revents != 0) return fail(Code::cancelled);
  const Result<attach::Notice> notice = attach::receive_notice(socket_);
  if (!notice) return fail(notice);
  if (notice->kind == attach::Notice::Kind::unmap) {
    advise(notice->pages, MADV_DONTNEED);
    return {};
  }
  const std::scoped_lock lock(mutex_);
  if (notice->kind == attach::Notice::Kind::released) {
    options_.on_release();
    admitted_ = false;
    is_released_ = true;
    freed_.notify_one();
    lock_ = Fd();
    socket_ = Fd();
    return fail(Code::cancelled);
  }
  if (notice->kind == attach::Notice::Kind::freed) {
    freeing_.reset();
    freed_.notify_one();
  } else {
    advise(notice->pages, MADV_HUGEPAGE);
    admitted_ = true;
    if (freeing_) attach::send_free(socket_, *freeing_);
  }
  return {};
}

// It makes the system call itself, because `tierswap run` gives the C library's another meaning.
void DaemonLink::advise(PageRange pages, int advice) const {
  if (uint64_t{pages.first} + pages.count > options_.hello.pages) return;
  ::syscall(SYS_madvise, options_.hello.address + pages.first * kPageSize, pages.count * kPageSize,
            advice);
}

Result<> DaemonLink::reconnect() {
  if (closes_within(tuning::kGuestReconnectDelayMs)) return fail(Code::cancelled);
  return was_removed(lock_) ? fail(Code::not_found, "the guest's VM was removed") : connect();
}

void DaemonLink::reconnect_loop() {
  Result<> reply;
  while (reply || failed_with(reply, Code::unreachable))
    reply = reply ? follow_next_notice() : reconnect();
  if (!failed_with(reply, Code::cancelled)) options_.on_stop(reply.error());
}

bool DaemonLink::closes_within(int milliseconds) const {
  pollfd wait{closing_.get(), POLLIN, 0};
  return ::poll(&wait, 1, milliseconds) > 0;
}

}  // namespace tierswap
