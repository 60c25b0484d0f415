// tierswap-qemu, which a libvirt domain names as its <emulator>, or which stands in for a host's
// QEMU (launch/stock_qemu.h). It takes QEMU's options and then becomes QEMU, so a manager goes on
// tracking, confining and signalling the same process.
//
// A domain that names it has asked to be paged, and does not boot if it cannot be. In QEMU's place
// it leaves such a guest unpaged, and passes its options on as they are.
#include <fmt/core.h>
#include <poll.h>
#include <sys/auxv.h>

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
#include "launch/paging_choice.h"
#include "launch/stock_qemu.h"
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

// How this program was started.
struct Call {
  std::string name;  // The first word of its command line.
  fs::path file;
  std::optional<fs::path> stock;  // The QEMU that it stands in for.
};

// The sockets of a guest's paged RAM, or why it has none.
using Ram = std::expected<std::vector<std::string>, std::string>;

// A running QEMU has replaced itself with this program. Its RAM is in inherited files, and it holds
// its disks already.
bool is_live_update() { return std::getenv("QEMU_CPR_EXEC_STATE") != nullptr; }

// This program may be installed under QEMU's name, so the search passes over it.
Result<std::string> find_qemu(const std::string& name) {
  if (const char* taken = std::getenv(kTakenForQemu); taken != nullptr && !is_live_update()) {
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
    if (const std::optional<fs::path> stock = stock_qemu_behind(place)) return stock->string();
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
Result<ArrivingVm> provide(SwapDisk& disk, const QemuCommand& command, const pb::VmLimits& limits,
                           const fs::path& folder) {
  const bool is_incoming = command.is_incoming();
  pb::GuestStart start = command.start();
  start.mutable_limits()->set_quota_bytes(disk.quota_bytes);
  if (limits.has_swap_rate_bytes())
    start.mutable_limits()->set_swap_rate_bytes(limits.swap_rate_bytes());
  // Until a daemon serves, its VMs' sockets are missing or dead.
  std::ignore = await_host(folder);
  const bool is_its_own = !is_incoming && attach::is_swap_disk(disk.socket);
  Fd lock;
  if (!is_its_own) {
    Result<Vm> vm = ask_host(
        {folder}, {disk.vm, disk.size_bytes, is_incoming ? Use::incoming_disk : Use::disk, start});
    if (!vm) return fail(vm);
    disk.socket = vm->socket;
    lock = std::move(vm->descriptor);
  }
  // An incoming disk is new, so nobody else has it. Its first client must be QEMU.
  const Result<> held = attach::hold_swap_disk(disk.socket);
  if (held && is_its_own) {
    // Release 0.1.0 refuses this, which matters only if there is a limit to set.
    const Result<Vm> noted = ask_host({folder}, {disk.vm, 0, Use::own_disk, start});
    if (!noted && limits.has_swap_rate_bytes()) return fail(noted);
  }
  const Result<> ready = held && !is_incoming ? check_admitted(disk, folder) : held;
  if (!ready) return fail(ready);
  return ArrivingVm{disk.socket, std::move(lock)};
}

// A host that lacks room or is draining refuses the guest either way, since it would need more
// memory unpaged. One whose daemon is down is waited for, since it may be overcommitted.
Result<Ram> page_ram(QemuCommand& command, const Call& call, const pb::VmLimits& limits,
                     const fs::path& folder) {
  const Wish wish = call.stock ? Wish::none : Wish::named;
  Result<PagingChoice> choice = choose_paging(command, wish, nesting_features_of_kvm());
  if (!choice) return fail(choice);
  if (!choice->why_unpaged.empty()) return Ram(std::unexpect, choice->why_unpaged);
  const std::optional<std::string> guest = command.guest_name();
  if (!guest) return fail(Code::invalid, "the guest needs a -name, after which its VM is named");
  if (call.stock) {
    if (const Result<> there = check_is_set_up(folder); !there)
      return Ram(std::unexpect, there.error().message);
  }
  pb::GuestStart start = command.start();
  *start.mutable_limits() = limits;
  start.set_dimm_bytes(command.dimm_bytes());
  start.set_fallback(call.stock ? pb::GuestStart::IF_UNABLE : pb::GuestStart::IF_CHOSEN);
  add_condition(*choice, command, start);
  Result<Vm> vm = ask_host({folder}, {vm_name_for(*guest), command.ram_bytes(),
                                      command.is_incoming() ? Use::incoming_ram : Use::ram, start});
  if (!vm) return fail(vm);
  if (choice = confirm(*choice, wish, *vm); !choice) return fail(choice);
  if (!choice->why_unpaged.empty()) return Ram(std::unexpect, choice->why_unpaged);
  std::vector sockets{vm->socket};
  if (vm->dimms.size_bytes > 0) sockets.push_back(vm->dimms.socket);
  const bool source_never_switches = vm->source_never_switches;
  const Result<> prepared = prepare_environment(command, vm_name_for(*guest), std::move(*vm));
  if (!prepared && call.stock) return Ram(std::unexpect, prepared.error().message);
  if (!prepared) return fail(prepared);
  adapt_processor(*choice, command);
  introduce_to_library(command, kFileOfLibrary);
  ::setenv(preload::kSourceNeverSwitches, source_never_switches ? "1" : "0", 1);
  return sockets;
}

// Returns the options that the check of the migration needs.
Result<std::vector<std::string>> guard_arrival(const QemuCommand& command,
                                               std::vector<ArrivingVm> vms, bool is_paged) {
  const Starter starter = command.starter();
  const Manager manager = starter == Starter::libvirt   ? Manager::libvirt
                          : starter == Starter::proxmox ? Manager::proxmox
                                                        : Manager::user;
  const Result<int> monitor =
      watch_arrival(std::move(vms), is_paged, manager, command.daemonizes());
  if (!monitor) return fail(monitor);
  // Paged RAM needs a userfaultfd first, and its library then refuses any other.
  if (const Result<> refused = is_paged ? Result<>() : refuse_post_copy(); !refused)
    return fail(refused);
  return starter == Starter::libvirt ? monitor_options(*monitor)
                                     : monitor_options_for_any_qemu(*monitor);
}

// Returns QEMU's command line.
Result<std::vector<std::string>> prepare(QemuCommand& command, const Call& call) {
  if (is_live_update()) return command.words();
  // `tierswap run` has prepared this QEMU already.
  if (call.stock && std::getenv(preload::kSocket) != nullptr) return command.words();
  Result<std::vector<SwapDisk>> disks = std::vector<SwapDisk>();
  pb::VmLimits limits;
  if (!call.stock || command.starter() != Starter::other) {
    if (disks = command.swap_disks(); !disks) return fail(disks);
    // A guest that is already running must not be kept from moving, or from being restored.
    if (command.monitor_socket() >= 0 && !command.is_incoming()) {
      if (const Result<> known = check_variable_names(); !known) return fail(known);
    }
    const Result<pb::VmLimits> named = limits_of_domain();
    if (!named) return fail(named);
    limits = *named;
  }
  const fs::path folder = socket_folder(*disks);
  std::vector<ArrivingVm> vms;
  for (SwapDisk& disk : *disks) {
    Result<ArrivingVm> vm = provide(disk, command, limits, folder);
    if (!vm) return fail(vm);
    vms.push_back(std::move(*vm));
  }
  command.complete_swap_disks(*disks);
  Result<Ram> ram = Ram(std::unexpect, "it has a swap disk");
  if (command.has_no_guest()) return command.words();
  if (disks->empty() || limits.resident_bytes() > 0) ram = page_ram(command, call, limits, folder);
  if (!ram) return fail(ram);
  if (ram->has_value()) {
    for (const std::string& socket : **ram) vms.push_back({socket});
  } else {
    ::setenv(kWhyUnpagedVariable, ram->error().c_str(), 1);
    if (disks->empty() && command.starter() == Starter::libvirt)
      tell_user("tierswap: this guest is not paged: {}\n", ram->error());
    if (const Result<> room = await_room(folder, command.anonymous_ram_bytes()); !room)
      return fail(room);
  }
  std::vector<std::string> words = command.words();
  if (command.is_incoming() && !vms.empty()) {
    const auto options = guard_arrival(command, std::move(vms), ram->has_value());
    if (!options) return options;
    std::ranges::copy(*options, std::back_inserter(words));
  }
  return words;
}

// A process is named after the file that it was started from, and tools look for `kvm`. So the
// package has a link of that name. The switch may have been taken back while this one waited.
Result<> become_stock_qemu(std::vector<std::string> words, const Call& call) {
  words.front() = call.name;
  const fs::path alias = program_folder().parent_path() / "lib/tierswap" / call.file.filename();
  std::error_code unknown;
  const bool has_alias = fs::equivalent(alias, *call.stock, unknown);
  const Result<> failure = exec_program(words, has_alias ? alias : *call.stock);
  return stock_qemu_behind(call.file) ? failure : exec_program(words, call.file);
}

// Returns only on failure.
Result<> become_qemu(QemuCommand& command, const Call& call) {
  const Result<std::string> qemu =
      call.stock ? call.stock->string() : find_qemu(command.words().front());
  if (!qemu) return fail(qemu);
  Result<std::vector<std::string>> words = prepare(command, call);
  if (!words) return fail(words);
  if (call.stock) return become_stock_qemu(std::move(*words), call);
  words->front() = *qemu;
  ::setenv(kTakenForQemu, qemu->c_str(), 1);
  return exec_program(std::move(*words));
}

// libvirt quotes the message of an emulator that has ended only if it had connected by then.
void await_libvirt(const QemuCommand& command) {
  pollfd monitor{command.monitor_socket(), POLLIN, 0};
  if (monitor.fd >= 0) ::poll(&monitor, 1, tuning::kMonitorConnectTimeout / 1ms);
}

int run(std::vector<std::string> words) {
  // NOLINTNEXTLINE(*-int-to-ptr)
  const fs::path file = reinterpret_cast<const char*>(::getauxval(AT_EXECFN));
  const Call call{std::exchange(words.front(), qemu_of_this_machine()), file,
                  stock_qemu_behind(file)};
  ::unsetenv(kWhyUnpagedVariable);
  QemuCommand command(std::move(words));
  tell_user("tierswap: {}\n", become_qemu(command, call).error().message);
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
