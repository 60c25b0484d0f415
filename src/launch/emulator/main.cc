// tierswap-qemu, which a libvirt domain names as its <emulator>. It takes QEMU's options and then
// becomes QEMU, so libvirt goes on tracking, confining and signalling the same process.
#include <fmt/core.h>
#include <poll.h>
#include <sys/utsname.h>

#include <thread>

#include "attach/swap_disk.h"
#include "attach/tell_user.h"
#include "base/size.h"
#include "daemon/process.h"
#include "launch/arrival.h"
#include "launch/client.h"
#include "launch/environment.h"
#include "launch/tuning.h"

namespace tierswap::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* kResidentVariable = "TIERSWAP_RESIDENT";

// A trial cluster has no default folder, so the one that a domain's disk names may stand in.
fs::path socket_folder(const std::vector<SwapDisk>& disks) {
  if (const char* folder = std::getenv(kSocketFolderVariable)) return folder;
  std::error_code unknown;
  if (disks.empty() || fs::exists(kDefaultSocketFolder, unknown)) return kDefaultSocketFolder;
  return fs::path(disks.front().socket).parent_path();
}

// QEMU waits for its disk as it waits for a daemon that is away, and cannot tell a refusal from
// that. So a refusal must be found out here.
Result<> check_admitted(const SwapDisk& disk, const fs::path& folder) {
  for (int attempts = 1;; ++attempts) {
    const Result<> admitted = attach::probe_swap_disk(disk.socket);
    if (!failed_with(admitted, Code::unreachable) || attempts == tuning::kMaxDiskProbes)
      return admitted;
    std::this_thread::sleep_for(tuning::kDiskProbeDelay);
    std::ignore = await_host(folder);
  }
}

// A guest that boots keeps the VM that its XML names, if that is on this host. One that arrives
// with pages swapped out never does: only a new VM can tell whether all of them were copied.
Result<> provide(SwapDisk& disk, bool is_incoming, const fs::path& folder) {
  // Until a daemon serves, its VMs' sockets are missing or dead.
  std::ignore = await_host(folder);
  if (is_incoming || !attach::is_swap_disk(disk.socket)) {
    const Result<Vm> vm = ask_host({folder}, {disk.vm, disk.size_bytes, disk.quota_bytes,
                                              is_incoming ? Use::incoming_disk : Use::disk});
    if (!vm) return fail(vm);
    disk.socket = vm->socket;
  }
  // An incoming disk is new, so nobody else has it. Its first client must be QEMU.
  const Result<> held = attach::hold_swap_disk(disk.socket);
  return held && !is_incoming ? check_admitted(disk, folder) : held;
}

// Returns the memory socket.
Result<std::string> page_ram(const QemuCommand& command, const std::string& guest,
                             const fs::path& folder) {
  if (const Result<> safe = command.check_pageable(); !safe) return fail(safe);
  const char* setting = std::getenv(kResidentVariable);
  const Result<uint64_t> resident = setting == nullptr ? 0 : parse_memory_size(setting);
  if (!resident) {
    return fail(Code::invalid, fmt::format("{}: {}", kResidentVariable, resident.error().message));
  }
  Result<Vm> vm = ask_host({folder}, {vm_name_for(guest), command.ram_bytes(), *resident,
                                      command.is_incoming() ? Use::incoming_ram : Use::ram});
  if (!vm) return fail(vm);
  const uint64_t resident_bytes = vm->resident_bytes;
  const std::string socket = vm->socket;
  const Result<> prepared = prepare_environment(command, std::move(*vm), resident_bytes);
  return prepared ? Result<std::string>(socket) : fail(prepared);
}

// Returns only on failure.
Result<> become_qemu(QemuCommand& command) {
  Result<std::vector<SwapDisk>> disks = command.swap_disks();
  if (!disks) return fail(disks);
  const fs::path folder = socket_folder(*disks);
  for (SwapDisk& disk : *disks) {
    if (const Result<> ready = provide(disk, command.is_incoming(), folder); !ready) return ready;
  }
  command.complete_swap_disks(*disks);
  // There is no guest when libvirt only asks what QEMU can do.
  const std::optional<std::string> guest = command.guest_name();
  const bool is_paged = guest && (disks->empty() || std::getenv(kResidentVariable) != nullptr);
  std::vector<std::string> sockets;
  for (const SwapDisk& disk : *disks) sockets.push_back(disk.socket);
  if (is_paged) {
    const Result<std::string> socket = page_ram(command, *guest, folder);
    if (!socket) return fail(socket);
    sockets.push_back(*socket);
  }
  std::vector<std::string> words = command.words();
  if (command.is_incoming() && !sockets.empty()) {
    const Result<int> monitor = watch_arrival(sockets, is_paged, Manager::libvirt);
    if (!monitor) return fail(monitor);
    std::ranges::copy(monitor_options(*monitor), std::back_inserter(words));
    // Paged RAM needs a userfaultfd first, and its library then refuses any other.
    if (const Result<> refused = is_paged ? Result<>() : refuse_post_copy(); !refused)
      return refused;
  }
  return exec_program(std::move(words));
}

// libvirt quotes the message of an emulator that has ended only if it had connected by then.
void await_libvirt(const QemuCommand& command) {
  pollfd monitor{command.monitor_socket(), POLLIN, 0};
  if (monitor.fd >= 0) ::poll(&monitor, 1, tuning::kMonitorConnectTimeout / 1ms);
}

int run(std::vector<std::string> words) {
  utsname system{};
  ::uname(&system);
  words.front() = fmt::format("qemu-system-{}", system.machine);
  QemuCommand command(std::move(words));
  tell_user("tierswap: {}\n", become_qemu(command).error().message);
  await_libvirt(command);
  return EXIT_FAILURE;
}

}  // namespace
}  // namespace tierswap::launch

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  return tierswap::launch::run({argv, argv + argc});
}
