#include "io/linux/block_device.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <thread>

#include "base/size.h"
#include "io/linux/device_users.h"
#include "io/linux/disk_calls.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr ByteView kNoteText = "This node's NVM is a block device. Bytes in use: ";
constexpr ByteView kOwnMark = "tierswap";  // Each superblock and each start mark begins with it.

struct Requests {
  int reads = 0;
  int writes = 0;
};

Requests in_flight_on(const Fd& device) {
  struct stat about{};
  ::fstat(device.get(), &about);
  Requests requests;
  std::ifstream(
      fmt::format("/sys/dev/block/{}:{}/inflight", major(about.st_rdev), minor(about.st_rdev))) >>
      requests.reads >> requests.writes;
  return requests;
}

// The kernel grants O_EXCL only while no file system, array, volume or other daemon has the device.
// A dead daemon keeps its claim until its last request has ended, except that one of release 0.2.0
// could give it up while its writes went on.
Result<Fd> claim(const Fd& device, const fs::path& path, int access = O_RDWR) {
  bool was_ever_idle = false;
  for (Duration waited{};; waited += 2ms) {
    Fd claimed = reopen(device, access | O_EXCL | O_DIRECT);
    if (!claimed && errno != EBUSY) return fail_errno("cannot open " + path.native());
    const Requests requests = in_flight_on(device);
    was_ever_idle |= requests.reads + requests.writes == 0;
    if (claimed && requests.writes == 0) {
      if (const Result<> warned = warn_others_off(claimed, path); !warned) return fail(warned);
      return claimed;
    }
    if (waited >= tuning::kNvmLockTimeout) {
      const char* why =
          claimed ? "another process's writes to it have not ended"
          : was_ever_idle
              ? "mounted, part of an array or a volume group, or held by another process"
              : "its holder's requests have not ended. If that is a daemon which has stopped, the "
                "drive hangs; start again once it answers";
      return fail(Code::conflict, fmt::format("{} is in use: {}", path.native(), why));
    }
    std::this_thread::sleep_for(2ms);
  }
}

// A block that cannot be read shows nothing.
bool has_own_mark(const Fd& device, uint64_t offset) {
  const SectorBuffer block(offset, kPageSize, kPageSize);
  if (read_fully(device.get(), offset, block.all()) != 0) return false;
  const ByteView bytes(block.all().data(), kPageSize);
  return bytes.starts_with(kOwnMark) || bytes.substr(kSectorSize).starts_with(kOwnMark);
}

Result<> check_zeros(const Fd& device, const fs::path& path, uint64_t from, uint64_t end) {
  const SectorBuffer buffer(0, tuning::kDeviceScanBytes, kPageSize);
  const Bytes zeros(tuning::kDeviceScanBytes, '\0');
  for (; from < end; from += zeros.size()) {
    const std::span<char> part = buffer.all().first(std::min(zeros.size(), end - from));
    if (const int error = read_fully(device.get(), from, part))
      return fail_errno("cannot read " + path.native(), error);
    if (!zeros.starts_with(ByteView(part.data(), part.size()))) {
      return fail(Code::conflict,
                  fmt::format("{} holds something else. Nothing on it has been changed. Names can "
                              "move, so see with `lsblk --fs` whether this one leads to the drive "
                              "that you mean. A node takes only one that is all zeros",
                              path.native()));
    }
  }
  return {};
}

// Arrays and partition tables may have their records at the very end, so that is read first. The
// rest can take an hour, in which a guest may be given the device. `own` is a part that is left
// out.
Result<> check_unused(const Fd& device, const fs::path& path, uint64_t whole, uint64_t size,
                      ByteRange own = {}) {
  const auto check_part = [&](uint64_t from, uint64_t end) {
    const Result<> blank = check_zeros(device, path, from, std::min(end, own.offset));
    return blank ? check_zeros(device, path, std::max(from, own.offset + own.length), end) : blank;
  };
  Result<> unused = check_has_no_other_user(device, path);
  if (unused) unused = check_part(whole - std::min(whole, kMiB), whole);
  if (unused) unused = check_part(0, size);
  return unused ? check_has_no_other_user(device, path) : unused;
}

}  // namespace

Result<UnusedDevice> UnusedDevice::claim(const fs::path& path) {
  const Fd found(::open(path.c_str(), O_PATH | O_CLOEXEC));
  if (!found) return fail_errno("cannot open " + path.native());
  Result<Fd> device = tierswap::claim(found, path, O_RDONLY);
  if (!device) return fail(device);
  uint64_t size = 0;
  int is_read_only = 0;
  if (::ioctl(device->get(), BLKGETSIZE64, &size) != 0 ||
      ::ioctl(device->get(), BLKROGET, &is_read_only) != 0)
    return fail_errno("cannot examine " + path.native());
  if (is_read_only != 0) return fail(Code::invalid, path.native() + " is read-only");
  return UnusedDevice(std::move(*device), path, size);
}

Result<> UnusedDevice::check_blank() const { return check_unused(device_, path_, size_, size_); }

uint64_t size_in_device_note(const fs::path& note) {
  std::ifstream file(note);
  Bytes text(kNoteText.size(), '\0');
  uint64_t size = 0;
  if (file.read(text.data(), std::ssize(text)) && text == kNoteText) file >> size;
  return size;
}

// One write within a sector, so a crash leaves the old note, the new one or an empty file.
Result<> write_device_note(const fs::path& note, uint64_t size) {
  std::error_code ignored;
  const fs::path full = fs::absolute(note, ignored);
  const Fd file(::open(full.c_str(), O_WRONLY | O_CREAT | O_SYNC | O_CLOEXEC, 0600));
  const std::string text = fmt::format("{}{:20}\n", kNoteText, size);
  if (!file || ::pwrite(file.get(), text.data(), text.size(), 0) != std::ssize(text))
    return fail_errno("cannot write " + full.native());
  return sync_name(full);
}

bool is_claimed(const fs::path& device) {
  return !Fd(::open(device.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC)) && errno == EBUSY;
}

Result<> take_over_block_device(const Fd& device, const fs::path& path) {
  const Result<Fd> claimed = claim(device, path);
  if (!claimed) return fail(claimed);
  if (::dup3(claimed->get(), device.get(), O_CLOEXEC) < 0 || ::fdatasync(device.get()) != 0)
    return fail_errno("cannot take over " + path.native());
  return {};
}

Result<> extend_block_device(const Fd& device, const fs::path& note, uint64_t from, uint64_t size) {
  const std::array<uint64_t, 2> range = {from, size - from};
  if (::ioctl(device.get(), BLKZEROOUT, range.data()) != 0 || ::fdatasync(device.get()) != 0)
    return fail_errno("cannot zero the new part of `nvm_device`");
  return write_device_note(note, size);
}

Result<FoundStorage> open_block_device(const fs::path& device, const fs::path& note,
                                       uint64_t size) {
  std::error_code error;
  if (!fs::is_block_file(device, error)) {
    return fail(Code::invalid, fmt::format("`nvm_device` is {}, which {}", device.native(),
                                           error ? "cannot be found" : "is not a block device"));
  }
  fs::create_directories(note.parent_path(), error);
  if (error) return fail_errno("cannot create " + note.parent_path().native(), error.value());
  const uint64_t noted = size_in_device_note(note);
  if (noted == 0 && fs::exists(note, error) && !fs::is_empty(note, error)) {
    return fail(Code::conflict,
                fmt::format("this node's NVM is still {}. Copy that to {}, and then move it away",
                            note.native(), device.native()));
  }
  if (noted > size) {
    return fail(Code::invalid,
                fmt::format("{} bytes of {} are in use, and that cannot shrink; set `nvm` back",
                            noted, device.native()));
  }
  const Fd found(::open(device.c_str(), O_PATH | O_CLOEXEC));
  if (!found) return fail_errno("cannot open " + device.native());
  Result<Fd> opened = claim(found, device);
  if (!opened) return fail(opened);
  uint64_t whole = 0;
  if (::ioctl(opened->get(), BLKGETSIZE64, &whole) != 0)
    return fail_errno("cannot examine " + device.native());
  whole -= whole % kPageSize;
  if (whole < size) {
    return fail(
        Code::no_space,
        fmt::format("{} has only {} bytes, and `nvm` is {}; lower that, or use a larger device",
                    device.native(), whole, format_size(size)));
  }
  // The journal judges a used device, as it does a used file, before anything is written.
  if (noted == 0 && !has_own_mark(*opened, 0) && !has_own_mark(*opened, kPageSize)) {
    // A power cut in a first start may leave only the superblock at the end. So may a file system
    // that was made over a former node's data, and hence all the rest must be blank.
    const uint64_t last = size - size % kPageSize - kPageSize;
    const ByteRange own = has_own_mark(*opened, last) ? ByteRange{last, kPageSize} : ByteRange{};
    if (const Result<> unused = check_unused(*opened, device, whole, size, own); !unused)
      return fail(unused);
  }
  // A predecessor may have died between a write and its sync.
  if (::fdatasync(opened->get()) != 0) return fail_errno("cannot sync " + device.native());
  return FoundStorage{std::move(*opened), noted == 0 ? size : noted, noted == 0};
}

}  // namespace tierswap
