#include "io/linux/nvm_file.h"

#include <fcntl.h>
#include <liburing.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include "base/limits.h"
#include "base/task.h"
#include "io/linux/disk_calls.h"
#include "io/linux/fixed_file.h"
#include "io/linux/read_ring.h"
#include "io/linux/thread_pool.h"
#include "io/linux/tuning.h"

#include "base/ztrace.h"
namespace tierswap {
namespace {

// Always through the loop, so that the waiter is free to destroy the file.
template <class T>
void answer(Loop& loop, Promise<T> promise, std::type_identity_t<T> result, Duration latency) {
  loop.at(loop.now() + latency,
          [promise = std::move(promise), result = std::move(result)]() mutable {
            promise.set(std::move(result));
          });
}

class NvmFile final : public Nvm {
 public:
  NvmFile(LinuxLoop& loop, NvmFileOptions options, Fd file)
      : loop_(loop),
        options_(std::move(options)),
        file_(std::move(file)),
        ring_(options_.io_uring ? ReadRing::make(loop, file_.get()) : nullptr),
        readers_(loop, tuning::kNvmReaderThreads),
        writer_(loop, 1) {
    scope_.spawn(halt_once_deleted());
  }

  uint64_t size() const override { return options_.size; }

  Future<Result<Bytes>> read(uint64_t offset, uint64_t length) override {
    const Promise<Result<Bytes>> promise;
    if (!holds(offset, length)) {
      promise.set(fail(Code::invalid, "a read beyond the end of " + options_.path.native()));
    } else if (std::optional<Bytes> cached = read_cached(offset, length)) {
      answer(loop_, promise, std::move(*cached), options_.read_latency);
    } else if (ring_ && length <= tuning::kMaxInlineReadBytes) {
      read_by_ring(offset, length, promise);
    } else {
      readers_.run([=, this] {
        return answering(promise, read_blocking(offset, length), options_.read_latency);
      });
    }
    return promise.future();
  }

  void read_here(std::span<NvmRead> reads) override {
    if (options_.direct && (zmode & (2048 | 4096))) {
      static thread_local io_uring ring;
      static thread_local int opened = io_uring_queue_init(32, &ring, 0);
      (void)opened;
      std::vector<SectorBuffer> b;
      b.reserve(reads.size());
      for (NvmRead& r : reads) {
        auto& s = b.emplace_back(r.offset, r.length);
        auto* e = io_uring_get_sqe(&ring);
        io_uring_prep_read(e, file_.get(), s.all().data(), s.all().size(), s.offset());
        e->user_data = b.size() - 1;
      }
      io_uring_submit(&ring);
      zrun();
      const auto until = znow() + (zmode & 2048 ? 300000 : 0);
      for (size_t i = 0; i < reads.size(); ++i) {
        io_uring_cqe* c;
        while (!io_uring_cq_ready(&ring) && znow() < until) __builtin_ia32_pause();
        while (io_uring_wait_cqe(&ring, &c)) {
        }
        reads[c->user_data].data = *contents(b[c->user_data], 0);
        io_uring_cqe_seen(&ring, c);
      }
      return;
    }
    bool has_blocked = false;
    for (NvmRead& read : reads) {
      if (!holds(read.offset, read.length)) continue;
      if (std::optional<Bytes> cached = read_cached(read.offset, read.length)) {
        read.data = std::move(*cached);
      } else if (!std::exchange(has_blocked, true)) {
        read.data = read_blocking(read.offset, read.length).value_or(Bytes());
      }
    }
    const Time done = loop_.now() + options_.read_latency;
    zrun();
    std::this_thread::sleep_until(done - tuning::kMaxLatencySpin);
    while (loop_.now() < done) {
    }
  }

  Future<Result<>> persist(std::vector<NvmWrite> writes) override {
    for (const NvmWrite& write : writes) {
      ensure(holds(write.offset, write.data.size()) && write.offset % kSectorSize == 0 &&
                 write.data.size() % kSectorSize == 0,
             "a write is whole sectors of the file");
    }
    const Promise<Result<>> promise;
    writer_.run([this, promise, writes = std::move(writes)]() mutable -> Callback {
      const int error = write_and_sync(file_.get(), writes, options_.direct);
      Callback done = answering(promise, error != 0 ? failed("write", error) : still_exists(),
                                options_.write_latency);
      // The buffers are freed on the loop, whose allocator then reuses them for the next commit.
      return [done = std::move(done), writes = std::move(writes)]() mutable { done(); };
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
    while (still_exists()) co_await loop_.sleep(tuning::kNvmDeletionCheckInterval);
    co_await loop_.halt(still_exists().error().message);
  }

  std::optional<Bytes> read_cached(uint64_t offset, uint64_t length) const {
    if (options_.direct || length > tuning::kMaxInlineReadBytes) return std::nullopt;
    Bytes bytes(length, '\0');
    const iovec into{bytes.data(), length};
    const ssize_t got = ::preadv2(file_.get(), &into, 1, static_cast<off_t>(offset), RWF_NOWAIT);
    if (std::cmp_not_equal(got, length)) return std::nullopt;
    return bytes;
  }

  void read_by_ring(uint64_t offset, uint64_t length, const Promise<Result<Bytes>>& promise) {
    const auto sectors = std::make_shared<SectorBuffer>(offset, length);
    ring_->read(sectors->offset(), sectors->all(), [=, this](int error) {
      answer(loop_, promise, contents(*sectors, error), options_.read_latency);
    });
  }

  Result<Bytes> read_blocking(uint64_t offset, uint64_t length) const {
    if (options_.direct) {
      const SectorBuffer sectors(offset, length);
      return contents(sectors, read_fully(file_.get(), sectors.offset(), sectors.all()));
    }
    Bytes bytes(length, '\0');
    if (const int error = read_fully(file_.get(), offset, bytes)) return failed("read", error);
    return bytes;
  }

  Result<Bytes> contents(const SectorBuffer& sectors, int error) const {
    if (error != 0) return failed("read", error);
    return Bytes(sectors.range().data(), sectors.range().size());
  }

  std::unexpected<Error> failed(const std::string& verb, int error) const {
    return fail_errno("cannot " + verb + " " + options_.path.native(), error);
  }

  // The completion that a worker thread returns. It does not use the file, which may be closed.
  template <class T>
  Callback answering(Promise<T> promise, std::type_identity_t<T> result, Duration latency) const {
    return [&loop = loop_, promise, result = std::move(result), latency]() mutable {
      answer(loop, promise, std::move(result), latency);
    };
  }

  LinuxLoop& loop_;
  const NvmFileOptions options_;
  const Fd file_;
  std::unique_ptr<ReadRing> ring_;
  ThreadPool readers_;
  ThreadPool writer_;
  Scope scope_;
};

Result<> bypass_cache(int file, const std::filesystem::path& path) {
  ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
  const SectorBuffer probe(0, kSectorSize);
  if (::fcntl(file, F_SETFL, ::fcntl(file, F_GETFL) | O_DIRECT) != 0 ||
      ::pread(file, probe.all().data(), kSectorSize, kSectorSize) < 0) {
    return fail(Code::invalid, "the disk under " + path.native() +
                                   " has no direct I/O in 512-byte sectors; turn nvm_direct off");
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<Nvm>> open_nvm_file(LinuxLoop& loop, const NvmFileOptions& options) {
  Result<Fd> file = open_fixed_file(options.path, options.size, options.may_grow);
  if (!file) return fail(file);
  // Updating the access time would make a read wait for the file system's own journal.
  ::fcntl(file->get(), F_SETFL, O_NOATIME);
  // Readahead would fetch unrelated records, and into large folios.
  ::posix_fadvise(file->get(), 0, 0, POSIX_FADV_RANDOM);
  if (options.direct) {
    if (const Result<> direct = bypass_cache(file->get(), options.path); !direct) {
      return fail(direct);
    }
  }
  return std::make_unique<NvmFile>(loop, options, std::move(*file));
}

}  // namespace tierswap
