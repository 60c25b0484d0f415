#include "cli/cluster/standalone_storage.h"

#include <fmt/core.h>
#include <linux/magic.h>
#include <mntent.h>
#include <sys/statfs.h>

#include <regex>

#include "base/size.h"
#include "daemon/files.h"
#include "io/linux/block_device.h"
#include "io/linux/certificate.h"
#include "io/linux/folder.h"
#include "io/linux/nvm_file.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMountUnit = "/etc/systemd/system/var-lib-tierswap-host.mount";
constexpr const char* kMountUnitsMark = "# Written by `tierswap setup`.\n";
constexpr const char* kProbeFolder = ".tierswap-probe";
constexpr uint64_t kLargestDefaultNvm = 16 * 1024 * kGiB;  // What a host's config allows.

uint64_t whole_mib(uint64_t bytes) { return bytes - bytes % kMiB; }

bool is_same(const fs::path& one, const fs::path& other) {
  std::error_code absent;
  const fs::path real = fs::canonical(one, absent);
  return !absent && real == fs::canonical(other, absent);
}

// udev calls each namespace of an NVMe drive nvme-MODEL_SERIAL_N, and gives nvme-MODEL_SERIAL to
// whichever had the last event. The same holds for their partitions.
void drop_names_that_namespaces_share(std::vector<fs::path>& names) {
  static const std::regex kOfOneNamespace(R"((.*/nvme-.*)_\d+(-part\d+)?)");
  for (const fs::path& name : std::vector(names)) {
    if (std::smatch parts; std::regex_match(name.native(), parts, kOfOneNamespace))
      std::erase(names, fs::path(parts.str(1) + parts.str(2)));
  }
}

// The kernel's names, such as nvme1n1, follow the order in which it finds the drives at each boot.
fs::path lasting_name(const fs::path& drive) {
  std::vector<fs::path> names;
  for (const char* folder : {"/dev/disk/by-id", "/dev/disk/by-partuuid", "/dev/disk/by-path"}) {
    std::vector<fs::path> links = list_folder(folder).value_or(std::vector<fs::path>());
    std::ranges::sort(links);
    std::ranges::copy_if(links, std::back_inserter(names), std::bind_front(is_same, drive));
  }
  drop_names_that_namespaces_share(names);
  const bool is_lasting = std::ranges::count(names, drive.lexically_normal()) > 0;
  return is_lasting || names.empty() ? drive : names.front();
}

bool lists_mount(const char* table, const fs::path& point) {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(::setmntent(table, "re"), ::endmntent);
  while (const mntent* entry = file ? ::getmntent(file.get()) : nullptr) {
    if (is_same(entry->mnt_dir, point) || fs::path(entry->mnt_dir) / "" == point / "") return true;
  }
  return false;
}

bool is_mounted(const fs::path& point) { return lists_mount("/proc/self/mounts", point); }

// Opens a small NVM file as the daemon would, so that a file system which that refuses is found
// before anything is installed.
Result<> probe_file_system(const fs::path& folder) {
  const fs::path probe = folder / kProbeFolder;
  std::error_code ignored;
  fs::remove_all(probe, ignored);
  Result<> usable = [&]() -> Result<> {
    LinuxLoop loop;
    const auto nvm = open_nvm_file(loop, {.path = probe / "nvm", .size = kMiB, .direct = true});
    return nvm ? Result<>() : fail(nvm);
  }();
  fs::remove_all(probe, ignored);
  return usable;
}

}  // namespace

Result<> check_is_empty(const fs::path& folder) {
  const Result<std::vector<fs::path>> files = list_folder(folder);
  if (!files) return failed_with(files, Code::not_found) ? Result<>() : fail(files);
  for (const fs::path& file : *files) {
    if (file.filename() == "lost+found" || file.filename() == kProbeFolder) continue;
    return fail(
        Code::conflict,
        fmt::format("{} holds {}, and must be empty for a new host. Nothing has been changed",
                    folder.string(), file.filename().string()));
  }
  return {};
}

Result<StandaloneStorage> StandaloneStorage::find(const fs::path& given, const fs::path& data) {
  std::error_code error;
  const fs::path real = fs::canonical(given, error);
  if (error) return fail_errno("cannot find the drive or folder " + given.string(), error.value());
  if (fs::is_block_file(real, error))
    return StandaloneStorage(lasting_name(fs::absolute(given, error)), data, data);
  if (!fs::is_directory(real, error))
    return fail(Code::invalid, given.string() + " is neither a block device nor a folder");
  if (is_same(real, data) || is_same(real, data.parent_path()))
    return StandaloneStorage({}, data, data);
  if (std::regex_search(real.string(), std::regex("[[:cntrl:]]")))
    return fail(Code::invalid,
                "systemd cannot mount a folder with a control character in its name");
  return StandaloneStorage({}, real / "host", data);
}

std::string StandaloneStorage::source_in_unit() const {
  return std::regex_replace(source_.string(), std::regex("%"), "%%");
}

// systemd would make a source that is missing, and bind that empty folder in the disk's place.
std::string StandaloneStorage::mount_unit() const {
  return fmt::format(
      "{0}[Unit]\nDescription=tierswap: the host's data\nAssertPathIsDirectory={1}\n\n"
      "[Mount]\nWhat={1}\nWhere={2}\nType=none\nOptions=bind\n",
      kMountUnitsMark, source_in_unit(), data_.string());
}

bool StandaloneStorage::is_in_mount_unit() const {
  return read_file(kMountUnit).contains("\nWhat=" + source_in_unit() + '\n');
}

bool StandaloneStorage::is_used_by(const HostConfig& host) const {
  if (!drive_.empty()) return is_same(drive_, host.nvm_device);
  return host.nvm_device.empty() && (source_ == data_ || is_in_mount_unit());
}

Result<> StandaloneStorage::check_is_there() const {
  if (std::error_code ignored; fs::is_directory(source_, ignored)) return {};
  return fail(Code::not_found,
              fmt::format("the host's data is in {}, which is missing; mount that disk, and repeat "
                          "this command",
                          source_.string()));
}

fs::path StandaloneStorage::mount_missing_from_fstab() const {
  fs::path point = source_;
  if (point == data_ && read_file(kMountUnit).starts_with(kMountUnitsMark))
    point = point.parent_path();
  while (point != "/" && !is_mounted(point)) point = point.parent_path();
  return point == "/" || lists_mount("/etc/fstab", point) ? fs::path() : point;
}

// A unit of ours would take the place of the operator's own mount at the next boot.
Result<> StandaloneStorage::check_mount_is_free() const {
  std::error_code ignored;
  const bool has_own_unit = read_file(kMountUnit).starts_with(kMountUnitsMark);
  if (is_mounted(data_)) {
    if (has_own_unit && !is_in_mount_unit()) {
      return fail(Code::conflict,
                  fmt::format("{} is mounted for an earlier host; unmount it", data_.string()));
    }
    if (has_own_unit || source_ == data_) return {};
    return fail(Code::conflict, fmt::format("something is mounted at {}; unmount it, or give that "
                                            "folder to `tierswap setup`",
                                            data_.string()));
  }
  const bool has_foreign_unit = !has_own_unit && fs::exists(kMountUnit, ignored);
  if (!has_foreign_unit && !lists_mount("/etc/fstab", data_)) return {};
  return fail(Code::conflict,
              fmt::format("{} has a mount for {}, which is not mounted; mount it, or remove it",
                          has_foreign_unit ? kMountUnit : "/etc/fstab", data_.string()));
}

Result<uint64_t> StandaloneStorage::check_unused(uint64_t wanted) const {
  Result<> unused = check_mount_is_free();
  if (unused) unused = check_is_empty(data_);
  if (unused) unused = check_is_empty(source_);
  if (!unused) return fail(unused);
  return drive_.empty() ? check_folder(wanted) : check_drive(wanted);
}

Result<uint64_t> StandaloneStorage::check_drive(uint64_t wanted) const {
  const Result<UnusedDevice> device = UnusedDevice::claim(drive_);
  if (!device) return fail(device);
  if (const uint64_t needed = std::max(wanted, kMinNvmBytes); needed > device->size()) {
    return fail(Code::no_space, fmt::format("{} has only {}, and {} is needed", drive_.string(),
                                            format_size(device->size()), format_size(needed)));
  }
  fmt::print(stderr, "Reading the {} of {}, to be sure that it is blank.\n",
             format_size(device->size()), drive_.string());
  if (const Result<> blank = device->check_blank(); !blank) return fail(blank);
  return wanted > 0 ? wanted : whole_mib(std::min(device->size(), kLargestDefaultNvm));
}

// As much NVM as memory backs the quotas of a full host at 1.8x.
Result<uint64_t> StandaloneStorage::check_folder(uint64_t wanted) const {
  std::error_code ignored;
  const fs::path folder = fs::exists(source_, ignored) ? source_ : source_.parent_path();
  struct statfs system{};
  if (::statfs(folder.c_str(), &system) != 0)
    return fail_errno("cannot examine " + folder.string());
  if (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC)
    return fail(Code::invalid, folder.string() + " is in memory; give a folder on a drive");
  if (const Result<> usable = probe_file_system(folder); !usable) return fail(usable);
  const uint64_t free = system.f_bavail * system.f_frsize;
  const uint64_t size =
      wanted > 0 ? wanted
                 : std::max(whole_mib(std::min(memory_for_guests({}), free / 2)), kMinNvmBytes);
  if (size <= free) return size;
  return fail(Code::no_space, fmt::format("{} has only {} free, and {} is needed", folder.string(),
                                          format_size(free), format_size(size)));
}

Result<> StandaloneStorage::prepare_mount() const {
  Result<> made = make_private_folder(source_);
  if (made) made = make_private_folder(data_);
  if (!made) return made;
  std::error_code ignored;
  if (is_mounted(data_)) return {};
  made = write_file(kMountUnit, mount_unit());
  fs::permissions(kMountUnit, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add,
                  ignored);
  return made;
}

}  // namespace tierswap
