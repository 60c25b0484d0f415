#include "bench/faults/disk_image.h"

#include <fcntl.h>

#include <algorithm>
#include <future>
#include <vector>

#include "base/units.h"
#include "io/linux/fd.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kBlock = 128 * kKiB;
constexpr uint64_t kThreads = 8;

// Takes every kThreads'th block.
bool update_blocks(int from, int to, uint64_t first_block) {
  Bytes wanted(kBlock, '\0');
  Bytes present(kBlock, '\0');
  for (uint64_t block = first_block;; block += kThreads) {
    const auto offset = static_cast<off_t>(block * kBlock);
    const ssize_t length = pread(from, wanted.data(), kBlock, offset);
    if (length <= 0) return length == 0;
    const bool same = pread(to, present.data(), length, offset) == length &&
                      wanted.compare(0, length, present, 0, length) == 0;
    if (!same && pwrite(to, wanted.data(), length, offset) != length) return false;
  }
}

Result<> update_file(const fs::path& source, const fs::path& copy) {
  const Fd from(open(source.c_str(), O_RDONLY | O_CLOEXEC));
  const Fd to(open(copy.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!from || !to || ftruncate(to.get(), lseek(from.get(), 0, SEEK_END)) != 0) {
    return fail_errno("cannot copy " + source.string());
  }
  std::vector<std::future<bool>> parts(kThreads);
  for (uint64_t first = 0; first < kThreads; ++first) {
    parts[first] = std::async(std::launch::async, update_blocks, from.get(), to.get(), first);
  }
  if (std::ranges::all_of(parts, [](auto& part) { return part.get(); })) return {};
  return fail(Code::io, "cannot copy " + source.string() + "; is the disk full?");
}

std::vector<fs::path> names_in(const fs::path& folder) {
  std::error_code gone;
  std::vector<fs::path> names;
  for (const auto& entry : fs::directory_iterator(folder, gone)) {
    names.push_back(entry.path().filename());
  }
  return names;
}

Result<> outcome(const std::error_code& error, const fs::path& path) {
  if (error) return fail_errno("cannot change " + path.string(), error.value());
  return {};
}

}  // namespace

Result<> update_image(const fs::path& disk, const fs::path& image) {
  std::error_code error;
  if (!fs::is_directory(disk, error)) return update_file(disk, image);
  fs::create_directory(image, disk, error);
  for (const fs::path& name : names_in(image)) {
    if (!error && !fs::exists(disk / name)) fs::remove_all(image / name, error);
  }
  Result<> updated = outcome(error, image);
  for (const fs::path& name : names_in(disk)) {
    if (updated) updated = update_image(disk / name, image / name);
  }
  return updated;
}

Result<> empty_disk(const fs::path& disk) {
  std::error_code error;
  for (const fs::path& name : names_in(disk)) {
    if (!error) fs::remove_all(disk / name, error);
  }
  return outcome(error, disk);
}

Result<> restore_disk(const fs::path& disk, const fs::path& image) {
  std::error_code error;
  fs::remove_all(disk, error);
  if (!error) fs::rename(image, disk, error);
  return outcome(error, disk);
}

}  // namespace tierswap
