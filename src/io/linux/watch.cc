#include "io/linux/watch.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

namespace tierswap {

using Stream = boost::asio::posix::stream_descriptor;

struct Watch::Descriptor : std::enable_shared_from_this<Descriptor> {
  Descriptor(LinuxLoop& loop, int fd) : stream(loop.context(), fd) {}
  ~Descriptor() { stream.release(); }

  Future<> wait(Stream::wait_type condition) {
    const Promise<> ready;
    stream.async_wait(condition, [ready, alive = weak_from_this()](boost::system::error_code) {
      if (!alive.expired()) ready.set();
    });
    return ready.future();
  }

  Stream stream;
};

Watch::Watch(LinuxLoop& loop, int fd) : descriptor_(std::make_shared<Descriptor>(loop, fd)) {}
Watch::~Watch() = default;

Future<> Watch::readable() { return descriptor_->wait(Stream::wait_read); }
Future<> Watch::writable() { return descriptor_->wait(Stream::wait_write); }
Future<> Watch::hung_up() { return descriptor_->wait(Stream::wait_error); }

}  // namespace tierswap
