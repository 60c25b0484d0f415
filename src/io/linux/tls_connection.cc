#include "io/linux/tls_connection.h"

#include <openssl/err.h>

#include <array>
#include <boost/asio/post.hpp>
#include <boost/endian/buffers.hpp>
#include <cstring>
#include <deque>

#include "base/limits.h"
#include "io/linux/long_buffers.h"
#include "io/linux/tls_context.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Length = boost::endian::big_uint32_buf_t;

constexpr uint64_t kRecordBytes = 16 * kKiB;  // The most that TLS carries at once.

}  // namespace

// The part of a connection that lives until its last handler has run.
class TlsConnection::State : public std::enable_shared_from_this<State> {
 public:
  State(TlsStream stream, Framing framing, std::shared_ptr<TlsKeys> keys)
      : stream_(std::move(stream)), framing_(framing), keys_(std::move(keys)) {}

  Certificate peer() { return Certificate(SSL_get0_peer_certificate(stream_.session())); }
  uint32_t protocol() { return agreed_protocol(stream_.session()); }

  void start(Connection::Callbacks callbacks) {
    callbacks_ = std::move(callbacks);
    // The first messages may have arrived together with the handshake.
    asio::post(stream_.socket().get_executor(), [self = shared_from_this()] { self->read({}); });
  }

  void send(SplitMessage message) {
    enqueue(std::move(message));
    if (!sending_ && !unsent_.empty()) write();
  }

  // The messages that one callback of the loop sends this way share their packets.
  void send_soon(SplitMessage message) {
    enqueue(std::move(message));
    if (std::exchange(write_is_posted_, true)) return;
    asio::post(stream_.socket().get_executor(), [self = shared_from_this()] {
      self->write_is_posted_ = false;
      if (!self->sending_ && !self->unsent_.empty()) self->write();
    });
  }

  void pause() { paused_ = true; }

  void resume() {
    paused_ = false;
    if (std::exchange(awaits_resume_, false)) read({});
  }

  void abandon() {
    abandoned_ = true;
    disconnect();
  }

 private:
  // Reading then fails, and that is what tells the owner.
  void disconnect() {
    stream_.close();
    unsent_.clear();
  }

  void enqueue(SplitMessage message) {
    const size_t bytes = message.head.size() + message.tail.size();
    if (bytes > kMaxMessageBytes) return disconnect();  // As the receiver would.
    if (!stream_.socket().is_open()) return;
    const size_t header_bytes = framing_ == Framing::messages ? sizeof(Length) : 0;
    unsent_bytes_ += header_bytes + bytes;
    if (unsent_bytes_ > tuning::kMaxUnsentBytesPerConnection) return disconnect();
    const Length length(bytes);
    enqueue(Bytes(reinterpret_cast<const char*>(length.data()), header_bytes));
    enqueue(std::move(message.head));
    enqueue(std::move(message.tail));
  }

  // Small pieces share a record and a system call. Large ones are not copied.
  void enqueue(Bytes piece) {
    if (piece.empty()) return;
    if (!unsent_.empty() && unsent_.back().size() + piece.size() <= kRecordBytes) {
      unsent_.back() += piece;
    } else {
      unsent_.push_back(std::move(piece));
    }
  }

  void write() {
    for (uint64_t room = stream_.batch_bytes(); room > 0 && !unsent_.empty();) {
      const ByteView part = ByteView(unsent_.front()).substr(sent_of_first_, room);
      if (SSL_write(stream_.session(), part.data(), static_cast<int>(part.size())) <= 0)
        return disconnect();
      room -= part.size();
      unsent_bytes_ -= part.size();
      sent_of_first_ += part.size();
      if (sent_of_first_ < unsent_.front().size()) continue;
      unsent_.pop_front();
      sent_of_first_ = 0;
    }
    flush();
  }

  void flush() {
    sending_ = true;
    stream_.send([this, self = shared_from_this()](error_code error) {
      sending_ = false;
      if (error) return disconnect();
      if (stream_.has_output()) return flush();
      if (!unsent_.empty()) write();
    });
  }

  void read(error_code error) {
    if (!error && !keys_->has_revoked_peer(stream_.session()) && take_records() &&
        tell_of_progress()) {
      awaits_resume_ = paused_;
      if (paused_) return;
      return stream_.receive([self = shared_from_this()](error_code end) { self->read(end); });
    }
    disconnect();
    if (!abandoned_) callbacks_.on_close();
  }

  // False if the connection is over.
  bool take_records() {
    std::array<char, kRecordBytes> record;  // NOLINT(*-member-init)
    int size = 0;
    for (ERR_clear_error();;) {
      const bool is_in_tail = !rest_of_tail_.empty();
      const std::span<char> into = is_in_tail ? rest_of_tail_ : record;
      size = SSL_read(stream_.session(), into.data(), static_cast<int>(into.size()));
      if (size <= 0) break;
      if (!(is_in_tail ? receive_tail(size) : receive(ByteView(record.data(), size)))) return false;
    }
    if (SSL_get_error(stream_.session(), size) == SSL_ERROR_WANT_READ) return true;
    // In TLS 1.3, a client's handshake has ended before the server looks at its certificate.
    const int reason = ERR_GET_REASON(ERR_peek_error());
    if (!abandoned_ && (reason == SSL_R_SSLV3_ALERT_BAD_CERTIFICATE ||
                        reason == SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED)) {
      callbacks_.on_refusal();
    }
    return false;
  }

  // False if the connection is over.
  bool tell_of_progress() {
    // On a very slow link, even a message's first record takes longer than a ping may.
    const bool is_in_record =
        framing_ == Framing::messages && SSL_has_pending(stream_.session()) == 1;
    if ((header_.empty() && !is_in_record) || abandoned_) return true;
    const auto now = std::chrono::steady_clock::now();
    if (now < told_of_progress_at_ + kProgressInterval) return true;
    told_of_progress_at_ = now;
    callbacks_.on_progress();
    return !abandoned_;
  }

  bool receive(ByteView bytes) {
    if (framing_ == Framing::none) {
      if (!abandoned_) callbacks_.on_message(Bytes(bytes));
      return !abandoned_;
    }
    while (!abandoned_) {
      if (!fill(header_, sizeof(Length), bytes)) return true;
      Length length;
      std::memcpy(length.data(), header_.data(), sizeof length);
      if (length.value() > kMaxMessageBytes) return false;
      const size_t earlier_bytes = message_.size();
      if (!fill(message_, length.value(), bytes)) {
        const size_t earns_buffer = divide_up(length.value(), tuning::kReceiveBufferGrowthFactor);
        if (earlier_bytes < earns_buffer && message_.size() >= earns_buffer) split(length.value());
        return true;
      }
      header_.clear();
      callbacks_.on_message(std::exchange(message_, {}));
    }
    return false;
  }

  void split(size_t length) {
    const auto offset =
        callbacks_.find_tail ? callbacks_.find_tail(message_, length) : std::nullopt;
    if (!offset) return;
    tail_ = take_long_buffer(length - *offset);
    rest_of_tail_ = tail_.span().subspan(message_.copy(tail_.span().data(), length, *offset));
    message_.resize(*offset);
  }

  bool receive_tail(size_t bytes) {
    rest_of_tail_ = rest_of_tail_.subspan(bytes);
    if (abandoned_ || !rest_of_tail_.empty()) return !abandoned_;
    header_.clear();
    callbacks_.on_split_message(std::exchange(message_, {}), std::exchange(tail_, {}));
    return !abandoned_;
  }

  static bool fill(Bytes& part, size_t size, ByteView& bytes) {
    const ByteView taken = bytes.substr(0, size - part.size());
    const size_t needed = part.size() + taken.size();
    if (needed > part.capacity())
      part.reserve(std::min(size, tuning::kReceiveBufferGrowthFactor * needed));
    part += taken;
    bytes.remove_prefix(taken.size());
    return part.size() == size;
  }

  TlsStream stream_;
  const Framing framing_;
  std::shared_ptr<TlsKeys> keys_;
  Connection::Callbacks callbacks_;
  bool abandoned_ = false;
  bool paused_ = false;
  bool awaits_resume_ = false;  // No read is in progress.

  Bytes header_;
  Bytes message_;  // Only its head, while there is a tail.
  SharedBytes tail_;
  std::span<char> rest_of_tail_;
  std::chrono::steady_clock::time_point told_of_progress_at_;

  std::deque<Bytes> unsent_;
  uint64_t sent_of_first_ = 0;
  bool sending_ = false;
  bool write_is_posted_ = false;
  uint64_t unsent_bytes_ = 0;
};

TlsConnection::TlsConnection(TlsStream stream, Framing framing, std::shared_ptr<TlsKeys> keys,
                             std::string peer)
    : state_(std::make_shared<State>(std::move(stream), framing, std::move(keys))),
      peer_(std::move(peer)) {}

TlsConnection::~TlsConnection() { state_->abandon(); }

std::optional<std::chrono::sys_seconds> TlsConnection::peer_expiry() const {
  return state_->peer().expiry();
}

uint32_t TlsConnection::protocol() const { return state_->protocol(); }

void TlsConnection::start(Callbacks callbacks) { state_->start(std::move(callbacks)); }
void TlsConnection::send(Bytes message) { state_->send({std::move(message)}); }
void TlsConnection::encode_and_send(std::move_only_function<SplitMessage()> encode) {
  state_->send_soon(encode());
}
void TlsConnection::pause() { state_->pause(); }
void TlsConnection::resume() { state_->resume(); }

Result<std::unique_ptr<Connection>> make_tls_connection(TlsStream stream, Framing framing,
                                                        std::shared_ptr<TlsKeys> keys) {
  Result<std::string> peer = certified_peer(stream.session(), *keys);
  if (!peer) return fail(peer);
  return std::make_unique<TlsConnection>(std::move(stream), framing, std::move(keys),
                                         std::move(*peer));
}

}  // namespace tierswap
