#include "bench/local/bare_disk.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <random>
#include <thread>

#include "admin/setup/authority.h"
#include "base/limits.h"

#include "io/linux/fd.h"

namespace tierswap {
namespace {

constexpr uint64_t kBytesPerSync = 16 * kMiB;
constexpr uint64_t kProbeFileBytes = 1 * kGiB;
constexpr Duration kProbeLength = 250ms;

Time now() { return std::chrono::steady_clock::now(); }

bool write_and_sync(int file, uint64_t offset, const char* data, uint64_t write_bytes) {
  for (uint64_t at = 0; at < kBytesPerSync; at += write_bytes) {
    const ssize_t written = ::pwrite(file, data + at, write_bytes, static_cast<off_t>(offset + at));
    if (std::cmp_not_equal(written, write_bytes)) return false;
  }
  return ::fdatasync(file) == 0;
}

}  // namespace

Result<BareFigures> measure_bare_disk(const std::vector<std::filesystem::path>& paths,
                                      uint64_t write_bytes, Duration length) {
  std::vector<Fd> files;
  for (const std::filesystem::path& path : paths) {
    if (!files.emplace_back(::open(path.c_str(), O_RDWR | O_DIRECT | O_CLOEXEC)))
      return fail_errno("cannot open " + path.native());
  }
  const uint64_t file_bytes = std::filesystem::file_size(paths[0]);
  // In huge pages, which is the least work for the kernel and the device.
  const std::unique_ptr<char, decltype(&std::free)> data(
      static_cast<char*>(std::aligned_alloc(2 * kMiB, kBytesPerSync)), std::free);
  ::madvise(data.get(), kBytesPerSync, MADV_HUGEPAGE);
  random_bytes(kBytesPerSync).copy(data.get(), kBytesPerSync);

  std::atomic<uint64_t> written = 0;
  std::atomic<int> error = 0;
  const Time start = now();
  const auto write = [&](int file) {
    for (uint64_t at = 0; error == 0 && now() < start + length; at += kBytesPerSync) {
      if (!write_and_sync(file, at % file_bytes, data.get(), write_bytes)) error = errno;
      written += kBytesPerSync;
    }
  };
  std::vector<std::jthread> writers;
  for (const Fd& file : files) writers.emplace_back(write, file.get());

  BareFigures figures;
  alignas(kPageSize) std::array<char, kPageSize> page{};
  for (std::mt19937_64 random(std::random_device{}()); error == 0 && now() < start + length;) {
    const Time asked = now();
    const auto offset = static_cast<off_t>(random() % (file_bytes / kPageSize) * kPageSize);
    if (::pread(files[0].get(), page.data(), page.size(), offset) < 0) error = errno;
    figures.reads.record(now() - asked);
    std::this_thread::sleep_for(kProbeInterval);
  }
  writers.clear();
  if (error != 0) return fail_errno("cannot use " + paths[0].native(), error);
  figures.bytes_per_second = static_cast<double>(written) / seconds(now() - start);
  return figures;
}

// No block is written twice, since a tired disk still rewrites a few of them at its full rate.
Result<double> probe_write_rate(const std::filesystem::path& folder) {
  const std::filesystem::path path = folder / "probe";
  const Fd file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file || ::fallocate(file.get(), 0, 0, kProbeFileBytes) != 0)
    return fail_errno("cannot make " + path.native());
  const Result<BareFigures> figures = measure_bare_disk({path}, kBytesPerSync, kProbeLength);
  if (!figures) return fail(figures);
  return figures->bytes_per_second;
}

}  // namespace tierswap
