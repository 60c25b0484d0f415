#include "etcd/page_cache.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/limits.h"
#include "etcd/disk_files.h"
#include "etcd/tuning.h"
#include "io/linux/fd.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

// etcd removes files as it runs. The others in that folder are drafts and leftovers.
std::vector<fs::path> files_of(const fs::path& member) {
  std::vector<fs::path> files;
  std::error_code ignored;
  for (fs::recursive_directory_iterator it(member, ignored); it != end(it); it.increment(ignored)) {
    const fs::path ending = it->path().extension();
    if (it->is_regular_file(ignored) &&
        (ending.empty() || ending == ".wal" || ending == ".snap" || ending == ".db"))
      files.push_back(it->path());
  }
  return files;
}

std::optional<Bytes> read_anew(const fs::path& file) {
  ::posix_fadvise(Fd(::open(file.c_str(), O_RDONLY | O_CLOEXEC)).get(), 0, 0, POSIX_FADV_DONTNEED);
  Result<FileContents> contents = read_contents(file);
  return contents ? std::optional(std::move(contents->before_zeros)) : std::nullopt;
}

Result<> compare(const fs::path& file) {
  const Fd cache(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  const Fd drive(::open(fmt::format("/proc/self/fd/{}", cache.get()).c_str(),
                        O_RDONLY | O_DIRECT | O_CLOEXEC));
  if (!drive) return {};  // It has been removed, or its file system is only memory.
  struct alignas(kPageSize) Buffer {
    std::array<char, 256 * kKiB> bytes;
  };
  const auto buffer = std::make_unique<Buffer>();
  for (off_t offset = 0;; offset += sizeof(Buffer)) {
    const auto read = [&](const Fd& from) {
      const ssize_t size = ::pread(from.get(), buffer.get(), sizeof(Buffer), offset);
      return ByteView(buffer->bytes.data(), std::max<ssize_t>(size, 0));
    };
    const Bytes cached(read(cache));
    if (cached.empty()) return {};
    const ByteView stored = read(drive);
    if (stored.starts_with(cached)) continue;
    const off_t place = offset + (std::ranges::mismatch(cached, stored).in1 - cached.begin());
    if (read(cache) != cached) continue;  // etcd has just written there.
    return fail(Code::corrupt,
                fmt::format("{} is damaged on the drive, at byte {}", file.string(), place));
  }
}

}  // namespace

Result<> refill_cache(const fs::path& member) {
  for (const fs::path& file : files_of(member)) {
    std::optional<Bytes> last = read_anew(file);
    for (int reads = 2;; ++reads) {
      std::optional<Bytes> next = read_anew(file);
      if (next == last) break;
      if (reads == tuning::kEtcdMaxReadsAtAStart)
        return fail(Code::io, file.string() + " reads differently each time; check its drive");
      last = std::move(next);
    }
  }
  return {};
}

Result<> compare_drive_with_cache(const fs::path& member) {
  for (const fs::path& file : files_of(member)) {
    if (Result<> same = compare(file); !same) return same;
  }
  return {};
}

}  // namespace tierswap
