// `tierswap setup`, which makes this machine a standalone host: a cluster of one host and one etcd
// member, on the loopback address, under the package's units. See journal/3020.
//
// The cluster's folder is /etc/tierswap itself. It is filled under another name, and one rename
// puts it in place. Before that rename nothing runs, and the next attempt begins anew. After it no
// file is written again, so a repeat can neither replace a key nor allow a second first start.
#include <fcntl.h>
#include <fmt/core.h>
#include <grp.h>
#include <systemd/sd-daemon.h>

#include <thread>

#include "admin/health.h"
#include "admin/tuning.h"
#include "base/size.h"
#include "cli/cluster/standalone_storage.h"
#include "cli/command.h"
#include "daemon/files.h"
#include "daemon/process.h"
#include "etcd/cli/member_setup.h"
#include "etcd/command_line.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFolder = "/etc/tierswap";
constexpr const char* kDraftFolder = "/etc/.tierswap-draft";
constexpr const char* kLock = "/run/tierswap-setup/lock";
constexpr const char* kMachine = "127.0.0.1";
constexpr const char* kLibvirtsGroup = "libvirt-qemu";
constexpr uint64_t kMemoryPerDramTier = 20;  // As in docs/sizing.md: 16 GiB of 320.
// A restarted host waits 5 s for a rival to object, and etcd may need an election first.
constexpr Duration kLongestWaitForLease = 30s;

// In the order in which they start.
constexpr std::array kRoles{&kEtcdRole, &kHostRole};

struct Options {
  std::string path;
  uint64_t size = 0;
  std::string guest_group;
};

std::string unit_of(const Role& role) { return fmt::format("tierswap-{}.service", role.command); }

Result<> sync_etc() {
  const Fd etc(::open("/etc", O_RDONLY | O_CLOEXEC));
  return etc && ::syncfs(etc.get()) == 0 ? Result<>() : fail_errno("cannot sync /etc");
}

Result<> check_machine_can_host() {
  if (::geteuid() != 0) return fail(Code::invalid, "only root can set a host up; use sudo");
  if (::sd_booted() <= 0) return fail(Code::invalid, "this machine does not run systemd");
  for (const Role* role : kRoles) {
    if (std::error_code ignored; !fs::exists("/lib/systemd/system/" + unit_of(*role), ignored))
      return fail(Code::not_found, "install the package tierswap first");
  }
  const Result<EtcdVersion> etcd = installed_etcd();
  return etcd ? Result<>() : fail(etcd);
}

// What an earlier cluster has left may be the only copy of something.
Result<> check_no_earlier_node() {
  const MachineFolders folders;
  for (const Role* role : kRoles) {
    if (lock_holder(node_lock(folders.runtime / role->command)) != 0)
      return fail(Code::conflict, unit_of(*role) + " runs, although its config is gone; stop it");
  }
  const Result<> empty = check_is_empty(kFolder);
  return empty ? check_is_empty(folders.data / kEtcdRole.command) : empty;
}

Result<std::string> choose_guest_group(const std::string& given) {
  if (given.empty()) return ::getgrnam(kLibvirtsGroup) == nullptr ? "" : kLibvirtsGroup;
  if (::getgrnam(given.c_str()) != nullptr) return given;
  return fail(Code::not_found, "this machine has no group " + given);
}

// The nodes' files go to the top of the folder too, where the units look for them.
Result<> write_draft(HostConfig host) {
  std::error_code error;
  fs::remove_all(kDraftFolder, error);
  if (Result<> made = make_private_folder(kDraftFolder); !made) return made;
  const ClusterFolder folder(kDraftFolder);
  ClusterDraft draft = ClusterDraft::create(folder, new_cluster_name("tierswap"));
  add_etcd_members(draft, plan_etcd_members({kMachine}, {}));
  draft.add(std::move(host));
  if (Result<> written = draft.write(); !written) return written;
  for (const Role* role : kRoles) {
    fs::copy(folder.config_file(*role, 0).parent_path(), kDraftFolder,
             fs::copy_options::recursive | fs::copy_options::skip_existing, error);
    if (error) return fail_errno(fmt::format("cannot write {}", kDraftFolder), error.value());
  }
  return {};
}

Result<> install(const Options& options, const StandaloneStorage& storage) {
  if (Result<> clean = check_no_earlier_node(); !clean) return clean;
  const Result<std::string> group = choose_guest_group(options.guest_group);
  if (!group) return fail(group);
  const Result<uint64_t> size = storage.check_unused(options.size);
  if (!size) return fail(size);

  HostConfig host =
      host_config({.host_dram = memory_for_guests({}) / kMemoryPerDramTier / kMiB * kMiB,
                   .host_nvm = *size,
                   .nvm_read_latency = {},
                   .nvm_write_latency = {},
                   .nvm_direct = true,
                   .guest_group = *group});
  host.nvm_device = storage.drive();
  place_on_machine(host, kHostRole, kMachine, {});
  Result<> done = write_draft(std::move(host));
  if (done) done = storage.prepare_mount();
  if (done) done = sync_etc();
  if (!done || ::rename(kDraftFolder, kFolder) == 0) return done;
  return fail_errno(fmt::format("cannot replace {}", kFolder));
}

// Returns the installed config, if the options agree with it.
Result<HostConfig> check_installed(const Options& options, const StandaloneStorage& storage) {
  const fs::path file = fs::path(kFolder) / "host.toml";
  Result<HostConfig> host = read_config<HostConfig>(file);
  if (!host) return host;
  const auto refuse = [&](const std::string& why) {
    return fail(Code::conflict, fmt::format("this machine is a host already, {}", why));
  };
  if (host->has_pool || host->etcd != std::vector{address_on(kMachine, kEtcdRole, 0)})
    return refuse("and belongs to a cluster");
  if (!storage.is_used_by(*host)) {
    return refuse(
        fmt::format("whose pages are not on {}. See \"Removing a standalone host\" in "
                    "/usr/share/doc/tierswap/standalone.md",
                    options.path));
  }
  if (const Result<> there = storage.check_is_there(); !there) return fail(there);
  if (options.size != 0 && options.size != host->nvm)
    return refuse(fmt::format("with {}; raise `nvm` in {}", format_size(host->nvm), file.string()));
  if (!options.guest_group.empty() && options.guest_group != host->guest_group)
    return refuse("with another `guest_group`; change that in " + file.string());
  return host;
}

// The keys must be durable before a page is encrypted with them.
Result<> start_services() {
  Result<> done = run_program({"systemctl", "daemon-reload"});
  if (done)
    done = run_program({"systemctl", "--quiet", "enable", unit_of(kEtcdRole), unit_of(kHostRole)});
  if (done) done = sync_etc();
  if (!done) return done;
  for (const Role* role : kRoles) {
    if (run_program({"systemctl", "start", unit_of(*role)})) continue;
    std::ignore = run_program(
        {"journalctl", "--no-pager", "--output=cat", "--lines=12", "--unit", unit_of(*role)});
    return fail(
        Code::unreachable,
        unit_of(*role) + " has not started. Mend what its log says, and repeat this command");
  }
  return {};
}

// A host that has just restarted lacks its lease for some seconds, which is no reason for an order.
std::vector<Problem> settled_problems(Admin& admin) {
  for (const Time until = Time::clock::now() + kLongestWaitForLease;;
       std::this_thread::sleep_for(tuning::kAdminRetryDelay)) {
    const ClusterView view = admin.patient_view();
    const bool awaits_lease = std::ranges::any_of(view.hosts, [](const auto& host) {
      return host.second && host.second->shard().awaits_lease();
    });
    if (!awaits_lease || Time::clock::now() >= until) return find_problems(view);
  }
}

Result<> report(const HostConfig& host, const std::string& path, const fs::path& unlisted_mount) {
  const auto admin = Admin::open(kFolder);
  if (!admin) return fail(admin);
  const std::vector<Problem> problems = settled_problems(**admin);
  for (const Problem& problem : problems)
    fmt::print(stderr, "{}: {}: {}\n", problem.code, problem.detail, problem.advice);
  if (!is_healthy(problems))
    return fail(Code::unreachable, "the host is set up, but is not healthy; see `tierswap status`");
  fmt::print("The host runs, with {} on {}, and {}.\n", format_size(host.nvm), path,
             unlisted_mount.empty()
                 ? "starts at each boot"
                 : fmt::format("starts at a boot only if {} is mounted; add that to /etc/fstab",
                               unlisted_mount.string()));
  if (host.guest_group.empty()) {
    fmt::print(
        "Only root's QEMUs may use it, as under Proxmox. If you install libvirt, set\n"
        "guest_group = \"{}\" in {}/host.toml, and restart tierswap-host.\n",
        kLibvirtsGroup, kFolder);
  }
  fmt::print("To page the guests that start from now on, type:\n  tierswap qemu enable\n");
  return {};
}

Result<> set_up(const Options& options) {
  if (Result<> able = check_machine_can_host(); !able) return able;
  const Result<StandaloneStorage> storage =
      StandaloneStorage::find(options.path, MachineFolders().data / kHostRole.command);
  if (!storage) return fail(storage);
  const Result<Fd> lock = take_lock(kLock);
  if (!lock) return fail(lock);
  if (std::error_code ignored; !fs::exists(fs::path(kFolder) / "host.toml", ignored)) {
    if (Result<> installed = install(options, *storage); !installed) return installed;
  }
  const Result<HostConfig> host = check_installed(options, *storage);
  if (!host) return fail(host);
  fmt::print(stderr, "Starting the host. The first start goes over all of its {}.\n",
             format_size(host->nvm));
  const Result<> started = start_services();
  return started ? report(*host, options.path, storage->mount_missing_from_fstab()) : started;
}

const Command kSetup([](CLI::App& program) {
  CLI::App& command =
      add_command(program, "setup", "Make this machine a host by itself, and start it",
                  "tierswap setup /dev/nvme1n1");
  const auto options = std::make_shared<Options>();
  command.add_option("path", options->path, "A blank drive, or a folder, for the guests' pages")
      ->type_name("DRIVE|FOLDER")
      ->required();
  add_size_option(command, "--size", options->size,
                  "How much of it to use. By default all of a drive; in a folder, about as much as "
                  "the machine has memory, and at most half of the free space");
  command.add_option("--guest-group", options->guest_group,
                     "The group that QEMU runs in. By default libvirt-qemu, if that exists");
  on_run(command, [options] { return set_up(*options); });
});

}  // namespace
}  // namespace tierswap
