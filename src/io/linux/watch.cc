#include "io/linux/watch.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

namespace tierswap {

using Stream = boost::asio::posix::stream_descriptor;

struct Watch::Descriptor : std::enable_shared_from_this<Descriptor> {
  Descriptor(LinuxLoop& loop, int fd) : loop(loop), fd(fd), stream(loop.context()) {}
  ~Descriptor() { stream.release(); }

  Future<> wait(Stream::wait_type condition) {
    const Promise<> ready;
    begin(condition, ready);
    return ready.future();
  }

  // The kernel refuses a descriptor if it is short of memory, or this user has too many watched.
  void begin(Stream::wait_type condition, const Promise<>& ready) {
    if (boost::system::error_code refusal; !stream.is_open() && stream.assign(fd, refusal)) {
      if (!std::exchange(was_refused, true))
        spdlog::warn("waiting until epoll takes another descriptor: {}", refusal.message());
      loop.at(loop.now() + kRetryDelay, [condition, ready, alive = weak_from_this()] {
        if (const auto self = alive.lock()) self->begin(condition, ready);
      });
      return;
    }
    stream.async_wait(condition, [ready, alive = weak_from_this()](boost::system::error_code) {
      if (!alive.expired()) ready.set();
    });
  }

  static constexpr Duration kRetryDelay = 250ms;

  LinuxLoop& loop;
  int fd;
  bool was_refused = false;
  Stream stream;
};

Watch::Watch(LinuxLoop& loop, int fd) : descriptor_(std::make_shared<Descriptor>(loop, fd)) {}
Watch::~Watch() = default;

Future<> Watch::readable() { return descriptor_->wait(Stream::wait_read); }
Future<> Watch::writable() { return descriptor_->wait(Stream::wait_write); }
Future<> Watch::hung_up() { return descriptor_->wait(Stream::wait_error); }

}  // namespace tierswap
