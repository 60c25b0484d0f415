// Preloaded into a node whose NVM file is in memory. Each read, write and sync of that file is done
// at once, and ends for its caller only when the DriveModel says so. The copy stands in for the
// drive's own transfer, so its time counts towards the wait.
#include <dlfcn.h>
#include <fcntl.h>
#include <liburing.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <thread>
#include <vector>

#include "bench/drive/drive_model.h"

namespace tierswap {
namespace {

enum class Direction : uint8_t { read, write };

Time now() { return std::chrono::steady_clock::now(); }

void demand(bool holds, const char* what) {
  if (holds) return;
  std::fprintf(stderr, "the steady drive %s\n", what);
  std::abort();
}

const char* variable(const char* name) {
  const char* value = ::secure_getenv(name);
  demand(value != nullptr, "is only for the benchmark's nodes");
  return value;
}

DriveModel& model() {
  static void* const shared = [] {
    const int file = ::open(variable(DriveModel::kModelVariable), O_RDWR | O_CLOEXEC);
    void* mapped = ::mmap(nullptr, sizeof(DriveModel), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    demand(mapped != MAP_FAILED, "cannot map its model");
    ::close(file);
    return mapped;
  }();
  return *static_cast<DriveModel*>(shared);
}

// The node makes the file after it has started, and keeps it for as long as it runs.
bool is_drive(int file) {
  static std::atomic<dev_t> device;
  static std::atomic<ino_t> inode;
  struct stat about{};
  if (inode == 0 && ::stat(variable(DriveModel::kNvmVariable), &about) == 0) {
    device = about.st_dev;
    inode = about.st_ino;
  }
  return ::fstat(file, &about) == 0 && about.st_ino == inode && about.st_dev == device;
}

// Without the slack that Linux adds to a sleep, which is as long as a read.
void wait_until(Time end) {
  const int error = errno;
  const int slack = ::prctl(PR_GET_TIMERSLACK);
  ::prctl(PR_SET_TIMERSLACK, 1);
  std::this_thread::sleep_until(end);
  ::prctl(PR_SET_TIMERSLACK, slack);
  errno = error;
}

struct Transfer {
  Direction direction;
  int file;
  std::span<const iovec> parts;
  off_t offset;

  ssize_t copy() const {
    return ::syscall(direction == Direction::read ? SYS_preadv : SYS_pwritev, file, parts.data(),
                     parts.size(), offset, 0);
  }

  Time queue(Time start) const {
    uint64_t bytes = 0;
    for (const iovec& part : parts) bytes += part.iov_len;
    if (direction == Direction::read) return model().read(bytes, start);
    const bool syncs = (::fcntl(file, F_GETFL) & O_DSYNC) != 0;
    return syncs ? model().write_and_sync(bytes, start) : model().write(bytes, start);
  }

  ssize_t run() const {
    if (!is_drive(file)) return copy();
    const Time end = queue(now());
    const ssize_t moved = copy();
    wait_until(end);
    return moved;
  }
};

ssize_t run_whole(Direction direction, int file, const void* buffer, size_t length, off_t offset) {
  const iovec whole{const_cast<void*>(buffer), length};
  return Transfer{direction, file, {&whole, 1}, offset}.run();
}

// `whole` is for an entry that has a buffer in place of a list of them.
Transfer transfer_of(const io_uring_sqe& entry, iovec& whole) {
  whole = {std::bit_cast<void*>(entry.addr), entry.len};
  const bool has_list = entry.opcode == IORING_OP_READV || entry.opcode == IORING_OP_WRITEV;
  const bool reads = entry.opcode == IORING_OP_READ || entry.opcode == IORING_OP_READV;
  demand(entry.flags == 0 && (has_list || reads || entry.opcode == IORING_OP_WRITE),
         "does not know this request");
  return {reads ? Direction::read : Direction::write, entry.fd,
          has_list ? std::span(static_cast<const iovec*>(whole.iov_base), entry.len)
                   : std::span<const iovec>(&whole, 1),
          static_cast<off_t>(entry.off)};
}

// Puts a timer in the entry's place, and linked to that a message to the same ring, which looks
// like the entry's completion. Neither has a completion of its own. The kernel reads `end` when
// they are submitted.
void serve(io_uring* ring, const io_uring_sqe& entry, Time start, __kernel_timespec& end) {
  iovec whole{};
  const Transfer transfer = transfer_of(entry, whole);
  const Duration at = transfer.queue(start).time_since_epoch();
  const ssize_t moved = transfer.copy();
  const int result = moved < 0 ? -errno : static_cast<int>(moved);
  end = {at / 1s, (at % 1s) / 1ns};

  // Setting a timer can cost a virtual machine five times as much as the request costs the drive.
  if (at > now().time_since_epoch()) {
    io_uring_sqe* timer = ::io_uring_get_sqe(ring);
    ::io_uring_prep_timeout(timer, &end, 0, IORING_TIMEOUT_ABS | IORING_TIMEOUT_ETIME_SUCCESS);
    timer->flags = IOSQE_IO_LINK | IOSQE_CQE_SKIP_SUCCESS;
  }
  io_uring_sqe* message = ::io_uring_get_sqe(ring);
  ::io_uring_prep_msg_ring(message, ring->ring_fd, result, entry.user_data, 0);
  message->flags = IOSQE_CQE_SKIP_SUCCESS;
}

// Takes back the entries that the kernel has not been told of.
std::vector<io_uring_sqe> take_prepared(io_uring* ring) {
  std::vector<io_uring_sqe> entries;
  for (unsigned i = ring->sq.sqe_head; i != ring->sq.sqe_tail; ++i)
    entries.push_back(ring->sq.sqes[i & ring->sq.ring_mask]);
  ring->sq.sqe_tail = ring->sq.sqe_head;
  return entries;
}

template <class Function>
Function* original(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

int submit(io_uring* ring) {
  static auto* const next = original<decltype(::io_uring_submit)>("io_uring_submit");
  const Time start = now();
  const std::vector<io_uring_sqe> entries = take_prepared(ring);
  std::vector<__kernel_timespec> ends(entries.size());
  for (size_t i = 0; i < entries.size(); ++i) {
    if (is_drive(entries[i].fd)) {
      serve(ring, entries[i], start, ends[i]);
    } else {
      *::io_uring_get_sqe(ring) = entries[i];
    }
    // At once, so that this request's timer does not wait for the next one's copy.
    demand(next(ring) > 0 && ::io_uring_sq_ready(ring) == 0, "cannot submit a request");
  }
  return static_cast<int>(entries.size());
}

}  // namespace
}  // namespace tierswap

using tierswap::Direction;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

ssize_t pread(int file, void* buffer, size_t length, off_t offset) {
  return run_whole(Direction::read, file, buffer, length, offset);
}

ssize_t pwrite(int file, const void* buffer, size_t length, off_t offset) {
  return run_whole(Direction::write, file, buffer, length, offset);
}

ssize_t preadv(int file, const iovec* parts, int count, off_t offset) {
  return tierswap::Transfer{Direction::read, file, {parts, parts + count}, offset}.run();
}

ssize_t pwritev(int file, const iovec* parts, int count, off_t offset) {
  return tierswap::Transfer{Direction::write, file, {parts, parts + count}, offset}.run();
}

int fdatasync(int file) {
  if (tierswap::is_drive(file)) tierswap::wait_until(tierswap::model().sync(tierswap::now()));
  return static_cast<int>(::syscall(SYS_fdatasync, file));
}

int io_uring_submit(io_uring* ring) { return tierswap::submit(ring); }
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
