#include "host/daemon/vm_sockets.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <array>
#include <fstream>
#include <set>

#include "attach/copy_guard.h"
#include "attach/protocol.h"
#include "attach/swap_disk.h"
#include "daemon/files.h"
#include "format/checksum.h"
#include "host/daemon/tuning.h"
#include "host/nbd/pause_note.h"
#include "io/linux/folder.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

// Lets each host tell its own files from others in the same folder, and a security module tell a
// transient VM's from the rest.
std::string file_prefix(OwnerId owner, bool is_transient) {
  return fmt::format("vm-{}{}", host_of(owner), is_transient ? '_' : '-');
}

std::string clients_path(const pb::VmSockets& paths) { return paths.nbd() + ".clients"; }

// All of a VM's files have the same name up to the first dot.
std::string vm_part(const fs::path& file) {
  const std::string name = file.filename();
  return name.substr(0, name.find('.'));
}

bool is_of_host(const std::string& vm_part, OwnerId owner) {
  return vm_part.starts_with(file_prefix(owner, false)) ||
         vm_part.starts_with(file_prefix(owner, true));
}

// One outlasts the disk, and the other a move of the config.
fs::path note_beside(const fs::path& config_file) { return config_file.string() + ".sockets"; }
fs::path note_on_disk(const HostConfig& config) { return config.data / "socket-folder"; }

// A note that cannot be written beside the config goes to shared memory, which lasts as long as any
// guest. Anybody may take a name there, so its name has a random end after this stem.
fs::path spare_note_stem(const fs::path& config_file) {
  std::error_code ignored;
  const fs::path note = fs::absolute(note_beside(config_file), ignored);
  return fmt::format("/dev/shm/tierswap-sockets-{:016x}-",
                     checksum(fs::weakly_canonical(note, ignored).native()));
}

// Only this user's count.
Result<std::vector<fs::path>> spare_notes(const fs::path& config_file) {
  const fs::path stem = spare_note_stem(config_file);
  const auto files = list_folder(stem.parent_path());
  if (!files) return fail(files);
  std::vector<fs::path> notes;
  for (const fs::path& file : *files) {
    struct stat about{};
    if (file.native().starts_with(stem.native()) && ::lstat(file.c_str(), &about) == 0 &&
        S_ISREG(about.st_mode) && about.st_uid == ::geteuid()) {
      notes.push_back(file);
    }
  }
  return notes;
}

Result<> add_spare_note(const fs::path& config_file, const fs::path& folder) {
  std::string name = spare_note_stem(config_file).string() + "XXXXXX";
  const std::string line = folder.string() + '\n';
  const Fd note(::mkostemp(name.data(), O_CLOEXEC));
  if (note && ::write(note.get(), line.data(), line.size()) == std::ssize(line)) return {};
  return fail_errno("cannot write " + name);
}

fs::path folder_named_in(const fs::path& note) {
  std::string folder;
  std::getline(std::ifstream(note), folder);
  return folder;
}

Result<> write_note(const fs::path& note, const fs::path& folder) {
  if (folder == folder_named_in(note)) return {};
  return write_file(note, folder.string() + '\n');
}

Result<> write_note_beside(const fs::path& config_file, const fs::path& folder) {
  const auto former = spare_notes(config_file);
  Result<> noted = write_note(note_beside(config_file), folder);
  if (!noted) noted = add_spare_note(config_file, folder);
  if (!noted) return noted;
  if (!former) return fail(former);
  for (const fs::path& note : *former) ::unlink(note.c_str());
  return {};
}

bool is_held_by_guest(const fs::path& file) {
  const Fd opened(::open(file.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  return opened && attach::is_locked(opened);
}

Result<> check_spare_descriptors() {
  std::vector<Fd> spare(tuning::kSpareDescriptors);
  for (Fd& each : spare) {
    each = Fd(::open("/", O_PATH | O_CLOEXEC));
    if (!each) return fail_errno("raise the host daemon's limit on open files");
  }
  return {};
}

// A hypervisor keeps a lock on one of these.
std::array<std::string, 2> locked_files(const pb::VmSockets& paths) {
  return {attach::lock_path(paths.memory()), attach::blocker_path(paths.nbd())};
}

// For a VM whose sockets could not be made. Its guest may live on, and wait for them.
std::optional<std::string> user_without_sockets(const pb::VmSockets& paths) {
  const auto doubt = [](const Result<>& failure) {
    return "the host cannot tell whether it has a guest: " + failure.error().message;
  };
  for (const std::string& file : locked_files(paths)) {
    const Fd lock(::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
    if (!lock && errno != ENOENT) return doubt(fail_errno("cannot open " + file, errno));
    if (lock && attach::is_locked(lock)) return "a guest runs with it, and waits for its sockets";
  }
  DiskClients clients;
  const Result<> loaded = clients.load(clients_path(paths));
  return loaded ? clients.describe_one() : doubt(loaded);
}

// QEMU cannot tell a removed disk from a daemon that restarts. It would wait for a day, and heed
// neither its monitor's `quit` nor SIGTERM. It need not be connected, so no answer could tell it.
Result<> stop_holder_of_disk(const pb::VmSockets& paths) {
  DiskClients clients;
  if (Result<> loaded = clients.load(clients_path(paths)); !loaded) return loaded;
  const std::optional<ClientProcess> holder = clients.holder_with_open_disk();
  return holder ? holder->kill() : Result<>();
}

pb::VmSockets paths_with_stem(const fs::path& folder, const std::string& stem) {
  pb::VmSockets paths;
  paths.set_nbd(folder / (stem + ".nbd"));
  paths.set_memory(folder / (stem + ".mem"));
  return paths;
}

Result<> check_former_folder(const HostConfig& config, const fs::path& noted) {
  std::error_code ignored;
  if (fs::equivalent(noted, config.socket_folder(), ignored)) return {};
  const auto files = list_folder(noted);
  if (!files) return failed_with(files, Code::not_found) ? Result<>() : fail(files);
  for (const fs::path& file : *files) {
    const std::string vm = vm_part(file);
    if (!is_of_host(vm, OwnerId{config.id})) continue;
    if (const std::optional<std::string> user = user_without_sockets(paths_with_stem(noted, vm))) {
      return fail(Code::conflict,
                  fmt::format("this host's sockets were in {}, and {} there is in use: {}. Set "
                              "`sockets` to that folder, or stop this host's guests first",
                              noted.string(), vm, *user));
    }
  }
  return {};
}

}  // namespace

pb::VmSockets socket_paths(const fs::path& folder, const pb::VmSpec& vm) {
  const std::string prefix = file_prefix(OwnerId{vm.owner()}, is_transient(vm));
  pb::VmSockets paths = paths_with_stem(folder, fmt::format("{}{:016x}", prefix, vm.id()));
  paths.set_vm_id(vm.id());
  return paths;
}

Result<> check_socket_folder(const HostConfig& config, const fs::path& config_file) {
  auto notes = spare_notes(config_file);
  if (!notes) return fail(notes);
  notes->insert(notes->end(), {note_beside(config_file), note_on_disk(config)});
  for (const fs::path& note : *notes) {
    if (Result<> unused = check_former_folder(config, folder_named_in(note)); !unused)
      return unused;
  }
  return {};
}

void note_socket_folder(const HostConfig& config, const fs::path& config_file) {
  std::error_code ignored;
  const fs::path folder = fs::absolute(config.socket_folder(), ignored);
  for (const Result<>& noted :
       {write_note_beside(config_file, folder), write_note(note_on_disk(config), folder)}) {
    if (!noted)
      spdlog::warn("a change of the socket folder could go unnoticed: {}", noted.error().message);
  }
}

Result<> check_may_hold_disk(const pb::VmSockets& paths, const ClientProcess& process,
                             bool has_pages) {
  DiskClients clients;
  if (Result<> loaded = clients.load(clients_path(paths)); !loaded) return loaded;
  return clients.check_client(process, DiskClients::Role::hypervisor, has_pages);
}

bool has_disk_client(const pb::VmSockets& paths) {
  DiskClients clients;
  return clients.load(clients_path(paths)) && clients.describe_one();
}

std::optional<ClientProcess> memory_guest_of(const pb::VmSockets& paths) {
  DiskClients clients;
  return clients.load(clients_path(paths)) ? clients.guest() : std::nullopt;
}

uint64_t ram_bytes_attached(const pb::VmSockets& paths, const ClientProcess& process) {
  DiskClients clients;
  return clients.load(clients_path(paths)) ? clients.pages_admitted(process) * kPageSize : 0;
}

void VmSockets::open(const VmBackends& vm) {
  for (const auto& [name, other] : vms_) {
    if (other.front_ends) other.front_ends->memory->check_for_departure();
  }
  const SwapSpace& space = vm.space();
  pb::VmSockets paths = socket_paths(config_.socket_folder(), space.spec());
  Result<FrontEnds> front_ends = open_front_ends(vm, paths);
  if (!front_ends)
    spdlog::error("VM {} cannot be reached: {}", space.spec().name(), front_ends.error().message);
  vms_.emplace(space.spec().name(), Entry{std::move(paths), std::move(front_ends)});
}

Result<VmSockets::FrontEnds> VmSockets::open_front_ends(const VmBackends& vm,
                                                        const pb::VmSockets& paths) {
  if (const Result<> spare = check_spare_descriptors(); !spare) return fail(spare);
  if (const Result<> written = attach::write_blocker(paths.nbd()); !written) return fail(written);
  auto mode = std::make_unique<VmMode>(vm.space());
  const Result<> remembered = mode->remember_clients_in(clients_path(paths));
  if (!remembered) return fail(remembered);
  auto disk = NbdExport::open(loop_, vm.disk, *mode, borrowed_, paths.nbd(),
                              std::chrono::seconds(config_.write_timeout_s));
  if (!disk) return fail(disk);
  auto memory = MemoryEndpoint::open(loop_, vm.memory, *mode, paths.memory(), config_.shield);
  if (!memory) return fail(memory);
  Result<> shared;
  for (const std::string& file : locked_files(paths)) {
    if (shared) shared = guests_.share(file, fs::perms::group_read);
  }
  for (const std::string& file : {paths.nbd(), paths.memory()}) {
    if (shared) shared = guests_.share(file, HypervisorGroup::kReadWrite);
  }
  if (!shared) return fail(shared);
  if (auto former = former_listeners_.extract(paths.nbd()))
    (*disk)->take_clients_of(std::move(former.mapped()));
  return FrontEnds{std::move(mode), std::move(*disk), std::move(*memory)};
}

void VmSockets::close(const std::string& vm) {
  begin_closing(vm);
  closing_.erase(vm);
}

Task<> VmSockets::close_without_blocking(std::string vm) {
  begin_closing(vm);
  for (Retry retry(loop_, tuning::kThreadEndRetry); !try_finish_closing(vm);) co_await retry.wait();
}

bool VmSockets::try_finish_closing(const std::string& vm) {
  const auto found = closing_.find(vm);
  if (found == closing_.end()) return true;
  auto& [mode, disk, memory] = found->second;
  if (memory && memory->try_stop()) memory.reset();
  if (disk && disk->try_stop()) disk.reset();
  if (memory || disk) return false;
  closing_.erase(found);
  return true;
}

void VmSockets::begin_closing(const std::string& vm) {
  const auto closed = vms_.extract(vm);
  if (!closed) return;
  Entry& entry = closed.mapped();
  if (entry.front_ends) entry.front_ends->memory->stop_guest("its VM was removed");
  if (const Result<> stopped = stop_holder_of_disk(entry.paths); !stopped) {
    spdlog::error("the guest of the removed VM {} hangs until it is killed: {}", vm,
                  stopped.error().message);
  }
  ::unlink(clients_path(entry.paths).c_str());
  for (const std::string& file : locked_files(entry.paths)) ::unlink(file.c_str());
  ::unlink(attach::guard_path(entry.paths.nbd()).c_str());
  ::unlink(attach::guard_path(entry.paths.memory()).c_str());
  ::unlink(nbd::pause_note_path(entry.paths.nbd()).c_str());
  ::unlink(attach::progress_path(entry.paths.nbd()).c_str());
  ::unlink(attach::arrival_lock_path(entry.paths.nbd()).c_str());
  if (entry.front_ends) closing_.emplace(vm, std::move(*entry.front_ends));
}

// Removing its lock file would stop a guest, which is for an operator to decide. The other files
// of a VM that is still used stay too, since it may come back with a later disk or backup of etcd.
void VmSockets::remove_stale_files(OwnerId owner) const {
  std::set<std::string> in_use;
  for (const auto& [name, entry] : vms_) in_use.insert(vm_part(entry.paths.nbd()));
  const auto files = list_folder(config_.socket_folder());
  if (!files) return spdlog::warn("{}", files.error().message);
  std::error_code ignored;
  for (const fs::path& file : *files) {
    const std::string vm = vm_part(file);
    if (!is_of_host(vm, owner) || in_use.contains(vm)) continue;
    if (is_held_by_guest(file)) {
      spdlog::warn("a guest waits for a VM that this host no longer has; remove {} to stop it",
                   file.string());
    } else if (!user_without_sockets(paths_with_stem(config_.socket_folder(), vm))) {
      fs::remove(file, ignored);
    }
  }
}

// Looking takes the lock for a moment, which would fail a launcher that has yet to take it.
bool VmSockets::has_arrivals() const {
  return std::ranges::any_of(vms_, [this](const auto& entry) {
    const auto& [vm, opened] = entry;
    return (user_of(vm) || is_cut_off(vm)) && (attach::is_marked_arriving(opened.paths.nbd()) ||
                                               attach::is_marked_arriving(opened.paths.memory()));
  });
}

// A VM that does not come back, or cannot be opened, is marked only here. A disk's export repeats a
// mark that fails here, and stays closed if it fails again.
Result<> VmSockets::turn_away_arrivals(OwnerId owner) const {
  const auto files = list_folder(config_.socket_folder());
  if (!files) return fail(Code::io, files.error().message);
  for (const fs::path& file : *files) {
    const std::string vm = vm_part(file);
    if (!is_of_host(vm, owner)) continue;
    const pb::VmSockets paths = paths_with_stem(config_.socket_folder(), vm);
    if (file == attach::guard_path(paths.nbd())) std::ignore = attach::mark_copy_lost(paths.nbd());
    if (file == attach::guard_path(paths.memory()) && ::unlink(file.c_str()) != 0)
      return fail_errno("cannot remove " + file.string());
  }
  return {};
}

Result<> VmSockets::check_open(const std::string& vm) const {
  const auto found = vms_.find(vm);
  if (closing_.contains(vm)) {
    return fail(
        Code::unreachable,
        fmt::format("VM {} is being removed, which waits for its last requests to the drive", vm));
  }
  if (found == vms_.end()) return fail(Code::not_found, "the VM's removal has begun meanwhile");
  if (!found->second.front_ends) return fail(found->second.front_ends);
  return {};
}

bool VmSockets::is_cut_off(const std::string& vm) const {
  if (!check_open(vm)) return vms_.contains(vm);
  const FrontEnds& front_ends = *vms_.at(vm).front_ends;
  return front_ends.mode->is_memory() && front_ends.memory->awaits_guest();
}

std::optional<std::string> VmSockets::user_of(const std::string& vm) const {
  if (!vms_.contains(vm)) return std::nullopt;
  if (!check_open(vm)) return user_without_sockets(vms_.at(vm).paths);
  const FrontEnds& front_ends = *vms_.at(vm).front_ends;
  if (front_ends.memory->has_guest()) return "a guest runs with it as its memory";
  return front_ends.mode->disk_clients().describe_one();
}

}  // namespace tierswap
