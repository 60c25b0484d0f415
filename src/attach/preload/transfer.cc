#include "attach/preload/transfer.h"

#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <utility>

#include "attach/preload/bounce.h"
#include "attach/preload/guest_ram.h"
#include "attach/tuning.h"

namespace tierswap::preload {
namespace {

bool is_past_end(int fd, off_t offset) {
  struct stat file{};
  return ::fstat(fd, &file) == 0 && S_ISREG(file.st_mode) && offset >= file.st_size;
}

// Returns what is left of the parts after their first `bytes`.
std::span<iovec> skip(std::span<iovec> parts, size_t bytes) {
  for (; !parts.empty() && bytes >= parts[0].iov_len; parts = parts.subspan(1)) {
    bytes -= parts[0].iov_len;
  }
  if (!parts.empty()) {
    parts[0] = {static_cast<char*>(parts[0].iov_base) + bytes, parts[0].iov_len - bytes};
  }
  return parts;
}

// QEMU takes a short asynchronous read for the end of the file, and gives the guest zeros for the
// rest. A synchronous one, as here, may also be short because an error follows. So read on.
ssize_t read_to_end(int fd, std::span<iovec> parts, off_t offset, int flags) {
  for (ssize_t done = 0;;) {
    const ssize_t length = read_unpinned(ram_bytes(), fd, parts, offset + done, flags);
    // A direct read cannot start at the end of a file whose last block is not whole.
    if (length < 0 && errno == EINVAL && done > 0 && is_past_end(fd, offset + done)) return done;
    if (length < 0) return length;
    done += length;
    parts = skip(parts, length);
    if (length == 0 || parts.empty() || offset == kCurrentOffset) return done;
  }
}

ssize_t perform(Transfer& transfer) {
  auto& [kind, fd, parts, offset, flags, finish] = transfer;
  switch (kind) {
    case Transfer::Kind::read:
      return read_to_end(fd, parts, offset, flags);
    case Transfer::Kind::write:
      return ::pwritev2(fd, parts.data(), static_cast<int>(parts.size()), offset, flags);
    case Transfer::Kind::sync:
      return ::fsync(fd);
    case Transfer::Kind::sync_data:
      return ::fdatasync(fd);
  }
  std::unreachable();
}

// Each transfer has a thread to itself, so one that waits for a page delays no other. Threads are
// made as they are needed, and never end. The queue is bounded by the hypervisor's own rings.
class Workers {
 public:
  void add(Transfer transfer) {
    std::unique_lock lock(mutex_);
    if (queue_.size() >= idle_ && threads_ < tuning::kMaxTransferThreads) add_thread();
    if (threads_ == 0) {
      lock.unlock();
      transfer.finish(-ENOMEM);
      return;
    }
    queue_.push_back(std::move(transfer));
    lock.unlock();
    queued_.notify_one();
  }

 private:
  // The hypervisor's signals are not for these threads.
  void add_thread() {
    sigset_t all;
    sigset_t before;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_SETMASK, &all, &before);
    pthread_t thread{};
    const auto run = [](void* self) -> void* { static_cast<Workers*>(self)->work(); };
    const int error = ::pthread_create(&thread, nullptr, run, this);
    ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
    if (error != 0) return;  // At a limit on threads, the transfer waits for one that exists.
    ::pthread_detach(thread);
    ++threads_;
    ++idle_;
  }

  [[noreturn]] void work() {
    for (std::unique_lock lock(mutex_);; ++idle_) {
      queued_.wait(lock, [this] { return !queue_.empty(); });
      --idle_;
      Transfer transfer = std::move(queue_.front());
      queue_.pop_front();
      lock.unlock();
      const ssize_t result = perform(transfer);
      std::exchange(transfer.finish, nullptr)(result < 0 ? -errno : result);
      lock.lock();
    }
  }

  std::mutex mutex_;
  std::condition_variable queued_;
  std::deque<Transfer> queue_;
  size_t threads_ = 0;
  size_t idle_ = 0;
};

}  // namespace

void start(Transfer transfer) {
  static auto* const workers = new Workers;  // NOLINT(*-owning-memory): its threads never end.
  workers->add(std::move(transfer));
}

std::vector<iovec> parts_at(uint64_t address, uint64_t length, bool is_vector) {
  auto* pointer = reinterpret_cast<iovec*>(address);  // NOLINT(*-int-to-ptr)
  if (is_vector) return {pointer, pointer + length};
  return {{pointer, length}};
}

}  // namespace tierswap::preload
