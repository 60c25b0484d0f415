// Interposes on libaio, which QEMU's aio=native uses.
//
// A context is the address of a ring of events, which QEMU reads without a call. With the kernel's
// ring there would be no moment at which to copy a bounced read into place. So the ring is ours,
// each request is a Transfer, and the kernel's AIO stays refused.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <condition_variable>
#include <mutex>
#include <optional>

#include "attach/preload/transfer.h"
#include "io/linux/fd.h"

namespace tierswap::preload {
namespace {

constexpr int kMaxRequests = 65536;  // The kernel's default limit.

// The kernel's layout, which is followed by the events. It has no header of its own.
struct Ring {
  uint32_t id = 0;
  uint32_t size = 0;
  std::atomic<uint32_t> head;  // The hypervisor advances it.
  std::atomic<uint32_t> tail;
  uint32_t magic = 0xa10a10a1;
  uint32_t compatible_features = 1;
  uint32_t incompatible_features = 0;
  uint32_t header_bytes = sizeof(Ring);
};
static_assert(sizeof(Ring) == sizeof(io_event));

// Its ring is its last member, and it is allocated with room for the events after that.
class Context {
 public:
  // QEMU takes a batch of events off the ring only after it has submitted their successors.
  static Context* make(uint32_t requests, Fd spare) {
    const uint32_t size = 2 * requests + 1;
    return new (::operator new(sizeof(Context) + size * sizeof(io_event)))
        Context(size, std::move(spare));
  }
  static Context& of(Ring* ring) { return *(reinterpret_cast<Context*>(ring + 1) - 1); }
  Ring* ring() { return &ring_; }

  // Whether there is room for one more event.
  bool reserve() {
    const std::scoped_lock lock(mutex_);
    const uint32_t unread = (ring_.tail + ring_.size - ring_.head) % ring_.size;
    if (in_flight_ + unread + 1 >= ring_.size) return false;
    ++in_flight_;
    return true;
  }

  // The hypervisor may see an event, and close its eventfd, before we have signalled that. So we
  // signal a copy, which all requests share: one for each would use up the process's descriptors.
  // The number may have been given to another eventfd since, so the copy is renewed in place.
  // Returns the copy, or a negated errno.
  int copy_of(int eventfd) {
    const std::scoped_lock lock(mutex_);
    auto known = std::ranges::find(notifiers_, eventfd, &std::pair<int, Fd>::first);
    if (known == notifiers_.end()) {
      Fd place = spare_ ? std::move(spare_) : Fd(::fcntl(eventfd, F_DUPFD_CLOEXEC, 0));
      if (!place) return -errno;
      known = notifiers_.emplace(known, eventfd, std::move(place));
    }
    return ::dup3(eventfd, known->second.get(), O_CLOEXEC) < 0 ? -errno : known->second.get();
  }

  void publish(const io_event& event, std::optional<int> notifier) {
    const std::scoped_lock lock(mutex_);
    reinterpret_cast<io_event*>(&ring_ + 1)[ring_.tail] = event;
    ring_.tail = (ring_.tail + 1) % ring_.size;
    if (notifier) ::eventfd_write(*notifier, 1);
    if (--in_flight_ == 0) drained_.notify_all();
  }

  void destroy() {
    {
      std::unique_lock lock(mutex_);
      drained_.wait(lock, [this] { return in_flight_ == 0; });
    }
    this->~Context();
    ::operator delete(this);
  }

 private:
  Context(uint32_t size, Fd spare) : spare_(std::move(spare)), ring_{.size = size} {
    static_assert(offsetof(Context, ring_) + sizeof(Ring) == sizeof(Context));
  }

  std::mutex mutex_;
  std::condition_variable drained_;
  std::vector<std::pair<int, Fd>> notifiers_;  // With the hypervisor's numbers. QEMU has one.
  Fd spare_;  // The place of the first copy, so that a request needs no new descriptor.
  size_t in_flight_ = 0;
  Ring ring_;
};

std::optional<Transfer::Kind> kind_of(const iocb& request) {
  switch (request.aio_lio_opcode) {
    case IOCB_CMD_PREAD:
    case IOCB_CMD_PREADV:
      return Transfer::Kind::read;
    case IOCB_CMD_PWRITE:
    case IOCB_CMD_PWRITEV:
      return Transfer::Kind::write;
    case IOCB_CMD_FSYNC:
      return Transfer::Kind::sync;
    case IOCB_CMD_FDSYNC:
      return Transfer::Kind::sync_data;
    default:
      return std::nullopt;
  }
}

// Returns zero or a negated errno, as libaio does.
int submit(Context& context, const iocb& request) {
  const std::optional<Transfer::Kind> kind = kind_of(request);
  const bool is_vector = request.aio_lio_opcode >= IOCB_CMD_PREADV;
  if (!kind || request.aio_offset < 0 || (is_vector && request.aio_nbytes > IOV_MAX))
    return -EINVAL;
  std::optional<int> notifier;
  if ((request.aio_flags & IOCB_FLAG_RESFD) != 0) {
    notifier = context.copy_of(static_cast<int>(request.aio_resfd));
    if (*notifier < 0) return *notifier;
  }
  if (!context.reserve()) return -EAGAIN;
  const io_event event{.data = request.aio_data, .obj = reinterpret_cast<uint64_t>(&request)};
  start({.kind = *kind,
         .fd = static_cast<int>(request.aio_fildes),
         .parts = parts_at(request.aio_buf, request.aio_nbytes, is_vector),
         .offset = request.aio_offset,
         .flags = static_cast<int>(request.aio_rw_flags),
         .finish = [&context, event, notifier](int64_t result) {
           context.publish({event.data, event.obj, result}, notifier);
         }});
  return 0;
}

}  // namespace
}  // namespace tierswap::preload

using namespace tierswap::preload;

#pragma GCC visibility push(default)
extern "C" {

int io_setup(int requests, void** context) {
  if (requests <= 0 || requests > kMaxRequests) return -EINVAL;
  tierswap::Fd spare(::eventfd(0, EFD_CLOEXEC));
  if (!spare) return -errno;
  *context = Context::make(requests, std::move(spare))->ring();
  return 0;
}

int io_submit(void* context, long count, iocb** requests) {
  for (int submitted = 0; submitted < count; ++submitted) {
    const int error = submit(Context::of(static_cast<Ring*>(context)), *requests[submitted]);
    if (error != 0) return submitted > 0 ? submitted : error;
  }
  return static_cast<int>(count);
}

int io_destroy(void* context) {
  Context::of(static_cast<Ring*>(context)).destroy();
  return 0;
}
}
#pragma GCC visibility pop
