#include "io/linux/blocking_tls_connection.h"

#include <openssl/err.h>
#include <poll.h>

#include <boost/endian/conversion.hpp>

#include "base/trial.h"
#include "io/linux/fd.h"
#include "io/linux/fibers.h"

namespace tierswap {
namespace {

constexpr size_t kLengthBytes = 4;

Time now() { return std::chrono::steady_clock::now(); }

class BlockingTlsConnection final : public BlockingConnection {
 public:
  // The socket leaves the loop, which every answer would otherwise wake.
  BlockingTlsConnection(TlsStream stream, std::string peer)
      : socket_(stream.socket().release()), session_(std::move(stream)), peer_(std::move(peer)) {}

  const std::string& peer() const override { return peer_; }
  bool is_open() const override { return bool(socket_); }

  // The socket's buffer is full only if the peer has stopped reading, so that is a failure too.
  void send(ByteView message) override {
    ensure(message.size() <= kMaxBytes, "a message fits the limit");
    Bytes framed(kLengthBytes, '\0');
    boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(framed.data()), message.size());
    framed += message;
    if (SSL_write(session_.session(), framed.data(), static_cast<int>(framed.size())) <= 0)
      return close();
    while (is_open() && session_.has_output()) {
      const std::span<char> output = session_.output();
      const ssize_t sent =
          ::send(socket_.get(), output.data(), output.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
      sent > 0 ? session_.note_sent(sent) : close();
    }
  }

  // It sleeps rather than polls, which was slower whenever cores were shared (journal/301).
  void receive(Time deadline, OnMessage then) override {
    std::optional<Bytes> message = take_message();
    for (bool is_late = false; !message && is_open() && !is_late; is_late = now() >= deadline) {
      if (trial::on(8) && sched_getscheduler(0) == SCHED_FIFO) {
        sched_param p{}; sched_setscheduler(0, SCHED_OTHER, &p);
        for (pollfd f{socket_.get(), POLLIN, 0}; ::poll(&f, 1, 0) == 0 && now() < deadline;) sched_yield();
        p.sched_priority = 2; sched_setscheduler(0, SCHED_FIFO, &p);
      } else
      wait_for({.readable = socket_.get(), .until = deadline});
      trial::mark(trial::pwoke);trial::note(trial::nrecv, trial::shared()[0]); trial::note(trial::nsend, trial::shared()[1]);
      read_socket();
      message = take_message();
    }
    then(std::move(message));
  }

 private:
  void close() { socket_ = Fd(); }

  void read_socket() {
    const std::span<char> room = session_.room();
    const ssize_t got = ::recv(socket_.get(), room.data(), room.size(), MSG_DONTWAIT);
    if (got == 0 || (got < 0 && errno != EAGAIN && errno != EINTR)) close();
    if (got <= 0) return;
    session_.note_received(got);
    std::array<char, kMaxBytes> record;  // NOLINT(*-member-init)
    int size = 0;
    for (ERR_clear_error(); (size = SSL_read(session_.session(), record.data(), kMaxBytes)) > 0;)
      received_.append(record.data(), size);
    if (SSL_get_error(session_.session(), size) != SSL_ERROR_WANT_READ) close();
  }

  std::optional<Bytes> take_message() {
    if (received_.size() < kLengthBytes) return {};
    const size_t length =
        boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(received_.data()));
    if (length > kMaxBytes) close();
    if (length > kMaxBytes || received_.size() < kLengthBytes + length) return {};
    Bytes message = received_.substr(kLengthBytes, length);
    received_.erase(0, kLengthBytes + length);
    return message;
  }

  Fd socket_;
  TlsSession session_;
  const std::string peer_;
  Bytes received_;
};

}  // namespace

std::unique_ptr<BlockingConnection> make_blocking_tls_connection(TlsStream stream,
                                                                 std::string peer) {
  return std::make_unique<BlockingTlsConnection>(std::move(stream), std::move(peer));
}

}  // namespace tierswap
