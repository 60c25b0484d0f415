#include "io/linux/nvm_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>

#include "base/limits.h"
#include "base/task.h"
#include "io/linux/disk_queue.h"
#include "io/linux/fixed_file.h"

namespace tierswap {
namespace {

// Copying more than this would hold up the faults that share the loop.
constexpr uint64_t kMaxInlineRead = 256 * kKiB;
constexpr Duration kDeletionCheckPeriod = 1s;

// Memory for direct I/O, which must start on a boundary.
class AlignedBytes {
 public:
  explicit AlignedBytes(uint64_t size)
      : storage_(std::make_unique_for_overwrite<char[]>(size + kSectorSize)), size_(size) {}

  std::span<char> span() const {
    const auto address = reinterpret_cast<uintptr_t>(storage_.get());
    return {storage_.get() + (round_up(address, kSectorSize) - address), size_};
  }

 private:
  std::unique_ptr<char[]> storage_;
  uint64_t size_;
};

class NvmFile final : public Nvm {
 public:
  NvmFile(LinuxLoop& loop, NvmFileOptions options, Fd file)
      : loop_(loop), options_(std::move(options)), file_(std::move(file)) {
    if (options_.io_uring) queue_ = make_uring_queue(loop, file_.get());
    if (!queue_) queue_ = make_thread_queue(loop, file_.get());
    scope_.spawn(halt_once_deleted());
  }

  uint64_t size() const override { return options_.size; }

  Future<Result<Bytes>> read(uint64_t offset, uint64_t length) override {
    const Promise<Result<Bytes>> promise;
    if (!holds(offset, length)) {
      promise.set(fail(Code::invalid, "a read beyond the end of " + options_.path.native()));
    } else if (std::optional<Bytes> cached = read_cached(offset, length)) {
      answer(promise, std::move(*cached), options_.read_latency);
    } else {
      read_from_disk(offset, length, promise);
    }
    return promise.future();
  }

  Future<Result<>> persist(std::vector<NvmWrite> writes) override {
    std::vector<DiskQueue::Run> runs;
    std::vector<AlignedBytes> copies;
    for (NvmWrite& write : writes) {
      ensure(holds(write.offset, write.data.size()) && write.offset % kSectorSize == 0 &&
                 write.data.size() % kSectorSize == 0,
             "a write is whole sectors of the file");
      std::span<char> bytes = write.data;
      if (options_.direct) {
        bytes = copies.emplace_back(bytes.size()).span();
        std::ranges::copy(write.data, bytes.begin());
      }
      runs.push_back({write.offset, bytes});
    }
    const Promise<Result<>> promise;
    queue_->write_and_sync(std::move(runs), [this, promise, writes = std::move(writes),
                                             copies = std::move(copies)](int error) {
      answer(promise, error != 0 ? failed("write", error) : still_exists(), options_.write_latency);
    });
    return promise.future();
  }

 private:
  bool holds(uint64_t offset, uint64_t length) const {
    return offset <= size() && length <= size() - offset;
  }

  // Asking for the file's times too would make the kernel keep them more exactly, at each write.
  Result<> still_exists() const {
    struct statx about{};
    const int asked = ::statx(file_.get(), "", AT_EMPTY_PATH, STATX_NLINK, &about);
    if (asked != 0 || about.stx_nlink > 0) return {};
    return fail(Code::lost, options_.path.native() + " has been deleted");
  }

  Task<> halt_once_deleted() {
    while (still_exists()) co_await loop_.sleep(kDeletionCheckPeriod);
    co_await loop_.halt(still_exists().error().message);
  }

  std::optional<Bytes> read_cached(uint64_t offset, uint64_t length) const {
    if (options_.direct || length > kMaxInlineRead) return std::nullopt;
    Bytes bytes(length, '\0');
    const iovec into{bytes.data(), length};
    const ssize_t got = ::preadv2(file_.get(), &into, 1, static_cast<off_t>(offset), RWF_NOWAIT);
    if (std::cmp_not_equal(got, length)) return std::nullopt;
    return bytes;
  }

  void read_from_disk(uint64_t offset, uint64_t length, const Promise<Result<Bytes>>& promise) {
    const uint64_t lead = offset % kSectorSize;
    AlignedBytes sectors(std::min(round_up(lead + length, kSectorSize), size() - (offset - lead)));
    const DiskQueue::Run run{offset - lead, sectors.span()};
    queue_->read(run, [=, this, sectors = std::move(sectors)](int error) {
      if (error != 0) return answer(promise, failed("read", error), options_.read_latency);
      answer(promise, Bytes(sectors.span().data() + lead, length), options_.read_latency);
    });
  }

  std::unexpected<Error> failed(const std::string& verb, int error) const {
    return fail_errno("cannot " + verb + " " + options_.path.native(), error);
  }

  // Always through the loop, so that the waiter is free to destroy this file.
  template <class T>
  void answer(Promise<T> promise, std::type_identity_t<T> result, Duration latency) {
    loop_.at(loop_.now() + latency,
             [promise = std::move(promise), result = std::move(result)]() mutable {
               promise.set(std::move(result));
             });
  }

  LinuxLoop& loop_;
  NvmFileOptions options_;
  Fd file_;
  std::unique_ptr<DiskQueue> queue_;
  Scope scope_;
};

Result<> bypass_cache(int file, const std::filesystem::path& path) {
  ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
  const AlignedBytes probe(kSectorSize);
  if (::fcntl(file, F_SETFL, ::fcntl(file, F_GETFL) | O_DIRECT) != 0 ||
      ::pread(file, probe.span().data(), kSectorSize, kSectorSize) < 0) {
    return fail(Code::invalid, "the disk under " + path.native() +
                                   " has no direct I/O in 512-byte sectors; turn nvm_direct off");
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<Nvm>> open_nvm_file(LinuxLoop& loop, const NvmFileOptions& options) {
  Result<Fd> file = open_fixed_file(options.path, options.size);
  if (!file) return fail(file);
  // Noting an access time would make a read wait for the file system's own journal.
  ::fcntl(file->get(), F_SETFL, O_NOATIME);
  // Reading ahead would fetch others' records, into large folios.
  ::posix_fadvise(file->get(), 0, 0, POSIX_FADV_RANDOM);
  if (options.direct) {
    if (const Result<> direct = bypass_cache(file->get(), options.path); !direct) {
      return fail(direct);
    }
  }
  return std::make_unique<NvmFile>(loop, options, std::move(*file));
}

}  // namespace tierswap
