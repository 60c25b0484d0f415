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
#include "io/linux/disk_calls.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr ByteView kNoteText = "This node's NVM is a block device. Bytes in use: ";
constexpr ByteView kOwnMark = "tierswap";  // Each superblock and each start mark begins with it.

// A daemon of release 0.2.0 could die and give up its claim while its writes went on.
bool has_writes_in_flight(const Fd& device) {
  struct stat about{};
  ::fstat(device.get(), &about);
  int reads = 0;
  int writes = 0;
  std::ifstream(
      fmt::format("/sys/dev/block/{}:{}/inflight", major(about.st_rdev), minor(about.st_rdev))) >>
      reads >> writes;
  return writes > 0;
}

// The kernel grants O_EXCL only while no file system, array, volume or other daemon has the device.
Result<Fd> claim(const Fd& device, const fs::path& path, int access = O_RDWR) {
  for (Duration waited{};; waited += 2ms) {
    Fd claimed = reopen(device, access | O_EXCL | O_DIRECT);
    if (!claimed && errno != EBUSY) return fail_errno("cannot open " + path.native());
    if (claimed && !has_writes_in_flight(claimed)) return claimed;
    if (waited >= tuning::kNvmLockTimeout) {
      return fail(
          Code::conflict,
          path.native() + " is in use: " +
              (claimed
                   ? "another process's writes to it have not ended"
                   : "mounted, part of an array or a volume group, or held by another process"));
    }
    std::this_thread::sleep_for(2ms);
  }
}

// A block that cannot be read shows nothing.
bool has_own_mark(const Fd& device) {
  for (const uint64_t offset : {uint64_t{0}, kPageSize}) {
    const SectorBuffer block(offset, kPageSize, kPageSize);
    if (read_fully(device.get(), offset, block.all()) != 0) continue;
    const ByteView bytes(block.all().data(), kPageSize);
    if (bytes.starts_with(kOwnMark) || bytes.substr(kSectorSize).starts_with(kOwnMark)) return true;
  }
  return false;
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
                  fmt::format("{0} holds something else. Nothing on it has been changed. If nobody "
                              "needs that, erase it with `blkdiscard --force --zeroout {0}`",
                              path.native()));
    }
  }
  return {};
}

// Arrays and partition tables may have their records at the very end, so that is read first.
Result<> check_end_and_start(const Fd& device, const fs::path& path, uint64_t whole,
                             uint64_t size) {
  const Result<> blank = check_zeros(device, path, whole - std::min(whole, kMiB), whole);
  return blank ? check_zeros(device, path, 0, size) : blank;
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

Result<> UnusedDevice::check_blank() const {
  return check_end_and_start(device_, path_, size_, size_);
}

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
  if (noted == 0 && !has_own_mark(*opened)) {
    if (const Result<> blank = check_end_and_start(*opened, device, whole, size); !blank)
      return fail(blank);
  }
  // A predecessor may have died between a write and its sync.
  if (::fdatasync(opened->get()) != 0) return fail_errno("cannot sync " + device.native());
  return FoundStorage{std::move(*opened), noted == 0 ? size : noted, noted == 0};
}

}  // namespace tierswap
