// Interposes on liburing, which QEMU's aio=io_uring and its event loops use.
//
// The ring is the kernel's, but requests can enter it only through these hooks, because the filter
// refuses any other submission. Those that cannot pin memory for writing go ahead. A read is turned
// into a no-op without a completion, and runs as a Transfer instead. A private ring then posts its
// completion to the hypervisor's ring.
#include <liburing.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <mutex>
#include <numeric>

#include "attach/preload/guest_ram.h"
#include "attach/preload/syscall_filter.h"
#include "attach/preload/transfer.h"

namespace tierswap::preload {
namespace {

// These return a count or a negated errno, as liburing does. Its own functions would not mark their
// system calls as checked.

int set_up(unsigned entries, io_uring& ring) {
  io_uring_params parameters{};
  const auto fd =
      static_cast<int>(::syscall(SYS_io_uring_setup, entries, &parameters, 0L, 0L, kChecked));
  if (fd < 0) return -errno;
  if (const int error = ::io_uring_queue_mmap(fd, &parameters, &ring); error != 0) {
    ::close(fd);
    return error;
  }
  ring.ring_fd = ring.enter_ring_fd = fd;
  ring.features = parameters.features;
  std::iota(ring.sq.array, ring.sq.array + parameters.sq_entries, 0);
  return 0;
}

int enter(io_uring& ring, unsigned completions) {
  ring.sq.sqe_head = ring.sq.sqe_tail;
  io_uring_smp_store_release(ring.sq.ktail, ring.sq.sqe_tail);
  const long submitted = ::syscall(SYS_io_uring_enter, ring.ring_fd, ::io_uring_sq_ready(&ring),
                                   completions, IORING_ENTER_GETEVENTS, 0L, kChecked);
  return submitted < 0 ? -errno : static_cast<int>(submitted);
}

// The private ring. It is made with the hypervisor's first, while a failure costs no request.
std::mutex sender_mutex;
io_uring sender;

int set_up_with_sender(unsigned entries, io_uring& ring) {
  const std::scoped_lock lock(sender_mutex);
  const int error = sender.sq.sqes == nullptr ? set_up(1, sender) : 0;
  if (error != 0) sender = {};
  return error != 0 ? error : set_up(entries, ring);
}

// A completion that never came would hang the guest's disk for good, so a failure ends the process.
void post_completion(int target, uint64_t user_data, int64_t result) {
  const std::scoped_lock lock(sender_mutex);
  ::io_uring_prep_msg_ring(::io_uring_get_sqe(&sender), target, static_cast<unsigned>(result),
                           user_data, 0);
  io_uring_cqe* outcome = nullptr;
  while (::io_uring_peek_cqe(&sender, &outcome) != 0) {
    if (const int sent = enter(sender, 1); sent < 0 && sent != -EINTR && sent != -EAGAIN) break;
  }
  if (outcome == nullptr || outcome->res < 0) exit_with_error("io_uring did not take a completion");
  ::io_uring_cqe_seen(&sender, outcome);
}

bool is_harmless(const io_uring_sqe& request) {
  switch (request.opcode) {
    case IORING_OP_NOP:
    case IORING_OP_WRITE:
    case IORING_OP_WRITEV:
    case IORING_OP_FSYNC:
    case IORING_OP_POLL_ADD:
    case IORING_OP_POLL_REMOVE:
    case IORING_OP_TIMEOUT:
    case IORING_OP_TIMEOUT_REMOVE:
      return true;
    default:
      return false;
  }
}

void divert(int ring, io_uring_sqe& request) {
  const bool is_vector = request.opcode == IORING_OP_READV && request.len <= IOV_MAX;
  const auto finish = [ring, user_data = request.user_data](int64_t result) {
    post_completion(ring, user_data, result);
  };
  // A flag would link the read to other requests, or name a descriptor that only the ring knows.
  if ((is_vector || request.opcode == IORING_OP_READ) && request.flags == 0) {
    start({.fd = request.fd,
           .parts = parts_at(request.addr, request.len, is_vector),
           .offset = static_cast<off_t>(request.off),
           .flags = static_cast<int>(request.rw_flags),
           .finish = finish});
  } else {
    finish(-EPERM);
  }
  request = {.opcode = IORING_OP_NOP, .flags = IOSQE_CQE_SKIP_SUCCESS};
}

int submit(io_uring& ring, unsigned completions) {
  for (unsigned next = ring.sq.sqe_head; next != ring.sq.sqe_tail; ++next) {
    io_uring_sqe& request = ring.sq.sqes[next & ring.sq.ring_mask];
    if (!is_harmless(request)) divert(ring.ring_fd, request);
  }
  return enter(ring, completions);
}

}  // namespace
}  // namespace tierswap::preload

using namespace tierswap::preload;

#pragma GCC visibility push(default)
extern "C" {

// A flag could make a kernel thread take requests from the ring before we have seen them.
int io_uring_queue_init(unsigned entries, io_uring* ring, unsigned flags) {
  return flags == 0 ? set_up_with_sender(entries, *ring) : -EPERM;
}

int io_uring_submit(io_uring* ring) { return submit(*ring, 0); }

int io_uring_submit_and_wait(io_uring* ring, unsigned completions) {
  return submit(*ring, completions);
}
}
#pragma GCC visibility pop
