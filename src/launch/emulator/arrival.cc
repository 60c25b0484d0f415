#include "launch/emulator/arrival.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <nlohmann/json.hpp>

#include "attach/copy_guard.h"
#include "io/linux/fd.h"

namespace tierswap::launch {
namespace {

// The request for a userfaultfd from /dev/userfaultfd, which older headers lack.
constexpr uint32_t kNewUserfaultfd = 0xaa00;

// Returns false if QEMU ends first. libvirt always turns these events on.
bool await_guest_state(const Fd& monitor) {
  std::string line;
  for (char next = 0; TEMP_FAILURE_RETRY(::read(monitor.get(), &next, 1)) == 1;) {
    line += next;
    if (next != '\n') continue;
    nlohmann::json message = nlohmann::json::parse(std::exchange(line, {}), nullptr, false);
    if (message.is_object() && message["event"] == "MIGRATION" &&
        message["data"]["status"] == "active") {
      return true;
    }
  }
  return false;
}

[[noreturn]] void watch(const Fd& monitor, pid_t qemu, const std::vector<SwapDisk>& disks) {
  // It must not keep the disks' locks, nor the descriptors that libvirt has passed to QEMU.
  ::close_range(STDERR_FILENO + 1, monitor.get() - 1, 0);
  ::close_range(monitor.get() + 1, ~0U, 0);
  if (!await_guest_state(monitor)) ::_exit(EXIT_SUCCESS);
  for (const SwapDisk& disk : disks) {
    if (attach::read_guard(disk.socket) == attach::CopyState::complete) continue;
    fmt::print(stderr, "tierswap: the swap disk was not copied, so the guest cannot run here\n");
    ::kill(qemu, SIGKILL);
    break;
  }
  ::_exit(EXIT_SUCCESS);
}

}  // namespace

Result<> refuse_post_copy() {
  auto code = std::to_array<sock_filter>({
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)},
      {BPF_JMP | BPF_JEQ | BPF_K, 3, 0, SYS_userfaultfd},
      {BPF_JMP | BPF_JEQ | BPF_K, 0, 3, SYS_ioctl},
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, args) + sizeof(uint64_t)},
      {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, kNewUserfaultfd},
      {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ERRNO | EPERM},
      {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW},
  });
  const sock_fprog program{code.size(), code.data()};
  const auto load = [&] { return ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0; };
  if (load() || (errno == EACCES && ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && load())) {
    return {};
  }
  return fail_errno("cannot install a seccomp filter");
}

Result<std::vector<std::string>> watch_arrival(const std::vector<SwapDisk>& disks) {
  constexpr std::string_view kEnableEvents = R"({"execute": "qmp_capabilities"})";
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) != 0) {
    return fail_errno("cannot make a monitor for QEMU");
  }
  const Fd ours(ends[0]);
  Fd qemus(ends[1]);
  if (::write(ours.get(), kEnableEvents.data(), kEnableEvents.size()) < 0) {
    return fail_errno("cannot write to QEMU's monitor");
  }

  // It is a grandchild, because QEMU would never reap a child that it does not know of.
  const pid_t qemu = ::getpid();
  const pid_t child = ::fork();
  if (child == 0) {
    const pid_t watcher = ::fork();
    if (watcher == 0) watch(ours, qemu, disks);
    ::_exit(watcher > 0 ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  int status = 0;
  if (child < 0 || TEMP_FAILURE_RETRY(::waitpid(child, &status, 0)) != child || status != 0) {
    return fail(Code::io, "cannot start the process that checks the copy of the swap disk");
  }
  return std::vector<std::string>{"-chardev",
                                  fmt::format("socket,id=tierswap-arrival,fd={}", qemus.release()),
                                  "-mon", "chardev=tierswap-arrival,mode=control"};
}

}  // namespace tierswap::launch
