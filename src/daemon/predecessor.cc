#include "daemon/predecessor.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "base/address.h"
#include "daemon/files.h"
#include "daemon/memory_keeper.h"
#include "daemon/process.h"
#include "io/linux/folder.h"

namespace tierswap {
namespace {

constexpr auto kHoldingsFile = "holdings";

// Zero for a node that has none.
dev_t number_of(const std::filesystem::path& device) {
  struct stat about{};
  ::stat(device.c_str(), &about);
  return about.st_rdev;
}

// Empty unless it is a Unix socket that listens.
std::string path_of_listener(const Fd& socket) {
  int listens = 0;
  socklen_t length = sizeof listens;
  ::getsockopt(socket.get(), SOL_SOCKET, SO_ACCEPTCONN, &listens, &length);
  sockaddr_un address{};
  length = sizeof address - 1;
  ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &length);
  return listens != 0 && address.sun_family == AF_UNIX ? address.sun_path : "";
}

}  // namespace

void note_holdings(const StorageConfig& config) {
  std::ofstream(config.runtime / kHoldingsFile) << fmt::format(
      "{} {} {} {}\n", ::getpid(), number_of(config.nvm_device), config.listen, config.metrics);
}

Result<Predecessor> Predecessor::find(const std::filesystem::path& runtime) {
  Predecessor found;
  found.lock_file_ = node_lock(runtime);
  const pid_t holder = found.pid_ = lock_holder(found.lock_file_);
  found.process_ = Fd(static_cast<int>(::syscall(SYS_pidfd_open, holder, 0)));
  std::ifstream note(runtime / kHoldingsFile);
  if (pid_t writer = 0; note >> writer && writer == holder) {
    Holdings& held = found.holdings_.emplace(Holdings{});
    note >> held.device;
    for (std::string address; note >> address;) held.addresses.push_back(address);
  }
  if (found.process_ && lock_holder(found.lock_file_) == holder) return found;
  return fail(Code::not_found,
              fmt::format("no daemon is using {}, so there is none to replace; start one instead",
                          runtime.string()));
}

bool Predecessor::may_hold_port(const std::string& address) const {
  return !holdings_ ||
         std::ranges::any_of(holdings_->addresses, std::bind_front(may_collide, address));
}

bool Predecessor::may_hold_device(const std::filesystem::path& device) const {
  return !holdings_ || holdings_->device == number_of(device);
}

std::map<std::string, Fd> Predecessor::share_listeners(std::string_view extension) const {
  std::map<std::string, Fd> listeners;
  const auto descriptors = list_folder(fmt::format("/proc/{}/fd", pid_));
  if (!descriptors) return listeners;
  for (const std::filesystem::path& descriptor : *descriptors) {
    if (std::error_code ignored; !std::filesystem::is_socket(descriptor, ignored)) continue;
    Fd socket(static_cast<int>(
        ::syscall(SYS_pidfd_getfd, process_.get(), std::stoi(descriptor.filename()), 0)));
    if (const std::string path = path_of_listener(socket); path.ends_with(extension))
      listeners.emplace(path, std::move(socket));
  }
  return listeners;
}

Result<Fd> Predecessor::replace() const {
  become_main_process();
  ask_for_memory_keeper(lock_file_.parent_path());
  if (::syscall(SYS_pidfd_send_signal, process_.get(), SIGKILL, nullptr, 0) != 0 && errno != ESRCH)
    return fail_errno("cannot end the running daemon");
  // Without a keeper, that takes as long as the kernel needs to free its memory.
  pollfd ended{.fd = process_.get(), .events = POLLIN};
  if (TEMP_FAILURE_RETRY(::poll(&ended, 1, -1)) < 0)
    return fail_errno("cannot wait for the running daemon to end");
  return take_lock(lock_file_);
}

}  // namespace tierswap
