#include "attach/preload/transfer.h"

#include <liburing.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <memory>
#include <mutex>
#include <numeric>
#include <thread>

#include "attach/preload/guest_ram.h"
#include "attach/preload/syscall_filter.h"
#include "attach/tuning.h"
#include "base/limits.h"

namespace tierswap::preload {
namespace {

constexpr unsigned kRingEntries = 4096;
constexpr int kCopyingThreads = 8;

struct Running {
  Transfer transfer;
  size_t wanted = 0;
  size_t done = 0;
  size_t piece = 0;
  std::unique_ptr<char, decltype(&std::free)> buffer{nullptr, std::free};

  void copy_into_place(size_t bytes) {
    size_t position = done;
    const char* from = buffer.get();
    for (const iovec& part : transfer.parts) {
      const size_t skipped = std::min(position, part.iov_len);
      const size_t length = std::min(part.iov_len - skipped, bytes);
      std::copy_n(from, length, static_cast<char*>(part.iov_base) + skipped);
      position -= skipped;
      from += length;
      bytes -= length;
    }
  }
};

// The caller's thread submits to a private io_uring. A few threads take the completions, and copy.
class Engine {
 public:
  Engine() {
    io_uring_params parameters{};
    const auto fd = static_cast<int>(
        ::syscall(SYS_io_uring_setup, kRingEntries, &parameters, 0L, 0L, kChecked));
    if (fd < 0 || ::io_uring_queue_mmap(fd, &parameters, &ring_) != 0)
      exit_with_error("io_uring has failed");
    ring_.ring_fd = ring_.enter_ring_fd = fd;
    std::iota(ring_.sq.array, ring_.sq.array + parameters.sq_entries, 0);
    sigset_t all;
    sigset_t before;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_SETMASK, &all, &before);
    for (int i = 0; i < kCopyingThreads; ++i) std::thread(&Engine::work, this).detach();
    ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  void submit(std::unique_ptr<Running> running) {
    const auto& [kind, fd, parts, offset, flags, finish] = running->transfer;
    const std::scoped_lock lock(submitting_);
    io_uring_sqe* request = ::io_uring_get_sqe(&ring_);
    if (kind == Transfer::Kind::read) {
      running->piece = std::min(running->wanted - running->done, tuning::kMaxBounceBufferBytes);
      if (!running->buffer)
        running->buffer.reset(
            static_cast<char*>(std::aligned_alloc(kPageSize, round_up(running->piece, kPageSize))));
      ::io_uring_prep_read(request, fd, running->buffer.get(), running->piece,
                           offset + running->done);
    } else if (kind == Transfer::Kind::write) {
      ::io_uring_prep_writev2(request, fd, parts.data(), parts.size(), offset, flags);
    } else {
      ::io_uring_prep_fsync(request, fd, kind == Transfer::Kind::sync ? 0 : IORING_FSYNC_DATASYNC);
    }
    ::io_uring_sqe_set_data(request, running.release());
    ring_.sq.sqe_head = ring_.sq.sqe_tail;
    io_uring_smp_store_release(ring_.sq.ktail, ring_.sq.sqe_tail);
    ::syscall(SYS_io_uring_enter, ring_.ring_fd, ::io_uring_sq_ready(&ring_), 0L, 0L, 0L, kChecked);
  }

 private:
  [[noreturn]] void work() {
    for (;;) {
      std::unique_lock lock(reaping_);
      io_uring_cqe* completion = nullptr;
      if (::io_uring_wait_cqe(&ring_, &completion) != 0) continue;
      std::unique_ptr<Running> running(static_cast<Running*>(::io_uring_cqe_get_data(completion)));
      int64_t result = completion->res;
      ::io_uring_cqe_seen(&ring_, completion);
      lock.unlock();
      if (running->transfer.kind == Transfer::Kind::read && result >= 0) {
        running->copy_into_place(result);
        running->done += result;
        if (static_cast<size_t>(result) == running->piece && running->done < running->wanted) {
          submit(std::move(running));
          continue;
        }
        result = static_cast<int64_t>(running->done);
      }
      running->transfer.finish(result);
    }
  }

  std::mutex submitting_;
  std::mutex reaping_;
  io_uring ring_{};
};

}  // namespace

void start(Transfer transfer) {
  static auto* const engine = new Engine;  // NOLINT(*-owning-memory): its threads never end.
  auto running = std::make_unique<Running>(std::move(transfer));
  for (const iovec& part : running->transfer.parts) running->wanted += part.iov_len;
  engine->submit(std::move(running));
}

std::vector<iovec> parts_at(uint64_t address, uint64_t length, bool is_vector) {
  auto* pointer = reinterpret_cast<iovec*>(address);  // NOLINT(*-int-to-ptr)
  if (is_vector) return {pointer, pointer + length};
  return {{pointer, length}};
}

}  // namespace tierswap::preload
