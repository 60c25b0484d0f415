// tierswap-qemu, which a libvirt domain names as its <emulator>. It takes QEMU's options and then
// becomes QEMU, so libvirt goes on tracking, confining and signalling the same process.
#include <fmt/core.h>
#include <poll.h>
#include <sys/utsname.h>

#include <csignal>
#include <sstream>
#include <thread>

#include "attach/swap_disk.h"
#include "attach/tell_user.h"
#include "daemon/process.h"
#include "io/linux/standard_streams.h"
#include "launch/arrival.h"
#include "launch/client.h"
#include "launch/emulator/domain_limits.h"
#include "launch/environment.h"
#include "launch/tuning.h"

namespace tierswap::launch {
namespace {

namespace fs = std::filesystem;

// QEMU quotes this path if it cannot open it.
constexpr const char* kFileOfLibrary =
    "/tierswap: QEMU has not loaded libtierswap-preload.so, and would run unpaged. It must be "
    "dynamically linked, not setuid, and allowed to map that library";
constexpr const char* kQemuOfRhel = "/usr/libexec/qemu-kvm";
// Set for the program that this one has taken for QEMU, and names it.
constexpr const char* kTakenForQemu = "TIERSWAP_TAKEN_FOR_QEMU";

// This program may be installed under QEMU's name, so the search passes over it.
Result<std::string> find_qemu(const std::string& name) {
  if (const char* taken = std::getenv(kTakenForQemu)) {
    return fail(Code::invalid,
                fmt::format("{} starts tierswap-qemu, which would start it again; make it a link "
                            "to this program, or put QEMU before it in PATH",
                            taken));
  }
  std::vector<fs::path> places;
  const char* path = std::getenv("PATH");
  std::istringstream folders(path == nullptr ? "/bin:/usr/bin" : path);
  for (std::string folder; std::getline(folders, folder, ':');)
    places.push_back(fs::path(folder.empty() ? "." : folder) / name);
  places.emplace_back(kQemuOfRhel);
  for (const fs::path& place : places) {
    std::error_code unknown;
    if (fs::is_regular_file(place, unknown) && ::access(place.c_str(), X_OK) == 0 &&
        !fs::equivalent(place, "/proc/self/exe", unknown))
      return place.string();
  }
  return fail(Code::not_found,
              fmt::format("cannot run {}: no folder of PATH has QEMU itself", name));
}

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
Result<> provide(SwapDisk& disk, const QemuCommand& command, const pb::VmLimits& limits,
                 const fs::path& folder) {
  const bool is_incoming = command.is_incoming();
  pb::GuestStart start = command.start();
  start.mutable_limits()->set_quota_bytes(disk.quota_bytes);
  if (limits.has_swap_rate_bytes())
    start.mutable_limits()->set_swap_rate_bytes(limits.swap_rate_bytes());
  // Until a daemon serves, its VMs' sockets are missing or dead.
  std::ignore = await_host(folder);
  const bool is_its_own = !is_incoming && attach::is_swap_disk(disk.socket);
  if (!is_its_own) {
    const Result<Vm> vm = ask_host(
        {folder}, {disk.vm, disk.size_bytes, is_incoming ? Use::incoming_disk : Use::disk, start});
    if (!vm) return fail(vm);
    disk.socket = vm->socket;
  }
  // An incoming disk is new, so nobody else has it. Its first client must be QEMU.
  const Result<> held = attach::hold_swap_disk(disk.socket);
  if (held && is_its_own) {
    // Release 0.1.0 refuses this, which matters only if there is a limit to set.
    const Result<Vm> noted = ask_host({folder}, {disk.vm, 0, Use::own_disk, start});
    if (!noted && limits.has_swap_rate_bytes()) return fail(noted);
  }
  return held && !is_incoming ? check_admitted(disk, folder) : held;
}

// Returns the memory sockets.
Result<std::vector<std::string>> page_ram(QemuCommand& command, const pb::VmLimits& limits,
                                          const fs::path& folder) {
  const std::optional<std::string> guest = command.guest_name();
  if (!guest) return fail(Code::invalid, "the guest needs a -name, after which its VM is named");
  if (const Result<> safe = command.check_pageable(); !safe) return fail(safe);
  pb::GuestStart start = command.start();
  *start.mutable_limits() = limits;
  start.set_dimm_bytes(command.dimm_bytes());
  Result<Vm> vm = ask_host({folder}, {vm_name_for(*guest), command.ram_bytes(),
                                      command.is_incoming() ? Use::incoming_ram : Use::ram, start});
  if (!vm) return fail(vm);
  std::vector sockets{vm->socket};
  if (vm->dimms.size_bytes > 0) sockets.push_back(vm->dimms.socket);
  const Result<> prepared = prepare_environment(command, vm_name_for(*guest), std::move(*vm));
  introduce_to_library(command, kFileOfLibrary);
  if (!prepared) return fail(prepared);
  return sockets;
}

// Returns only on failure.
Result<> become_qemu(QemuCommand& command) {
  const Result<std::string> qemu = find_qemu(command.words().front());
  if (!qemu) return fail(qemu);
  Result<std::vector<SwapDisk>> disks = command.swap_disks();
  if (!disks) return fail(disks);
  // A guest that is already running must not be kept from moving, or from being restored.
  if (command.monitor_socket() >= 0 && !command.is_incoming()) {
    if (const Result<> known = check_variable_names(); !known) return known;
  }
  const Result<pb::VmLimits> limits = limits_of_domain();
  if (!limits) return fail(limits);
  const fs::path folder = socket_folder(*disks);
  for (SwapDisk& disk : *disks) {
    if (const Result<> ready = provide(disk, command, *limits, folder); !ready) return ready;
  }
  command.complete_swap_disks(*disks);
  const bool is_paged = !command.has_no_guest() && (disks->empty() || limits->resident_bytes() > 0);
  std::vector<std::string> sockets;
  for (const SwapDisk& disk : *disks) sockets.push_back(disk.socket);
  if (is_paged) {
    const Result<std::vector<std::string>> of_ram = page_ram(command, *limits, folder);
    if (!of_ram) return fail(of_ram);
    std::ranges::copy(*of_ram, std::back_inserter(sockets));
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
  words.front() = *qemu;
  ::setenv(kTakenForQemu, qemu->c_str(), 1);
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
  tierswap::reserve_standard_streams();
  std::signal(SIGCHLD, SIG_DFL);  // If it stayed ignored, no child could be waited for.
  return tierswap::launch::run({argv, argv + argc});
}
