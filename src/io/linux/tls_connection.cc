#include "io/linux/tls_connection.h"

#include <array>
#include <boost/asio/write.hpp>
#include <boost/endian/buffers.hpp>
#include <cstring>
#include <deque>

#include "base/limits.h"

namespace tierswap {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Length = boost::endian::big_uint32_buf_t;

constexpr uint64_t kRecordBytes = 16 * kKiB;  // The most that TLS carries at once.
constexpr uint64_t kMaxUnsentBytes = 2 * kMaxMessageBytes;

// The part of a connection that lives until its last handler has run.
class Wire : public std::enable_shared_from_this<Wire> {
 public:
  explicit Wire(TlsStream stream) : stream_(std::move(stream)) {}

  void start(Connection::Callbacks callbacks) {
    callbacks_ = std::move(callbacks);
    read();
  }

  void send(Bytes message) {
    ensure(message.size() <= kMaxMessageBytes, "a message fits the limit");
    if (!stream_.next_layer().is_open()) return;
    unsent_bytes_ += sizeof(Length) + message.size();
    if (unsent_bytes_ > kMaxUnsentBytes) return disconnect();
    const Length length(message.size());
    enqueue(Bytes(reinterpret_cast<const char*>(length.data()), sizeof length));
    enqueue(std::move(message));
    if (sending_.empty()) write();
  }

  void abandon() {
    abandoned_ = true;
    disconnect();
  }

 private:
  // Reading then fails, and that is what tells the owner.
  void disconnect() {
    error_code ignored;
    stream_.next_layer().close(ignored);  // NOLINT(bugprone-unused-return-value)
    unsent_.clear();
  }

  // Small pieces share a record and a system call. Large ones are not copied.
  void enqueue(Bytes piece) {
    if (!unsent_.empty() && unsent_.back().size() + piece.size() <= kRecordBytes) {
      unsent_.back() += piece;
    } else {
      unsent_.push_back(std::move(piece));
    }
  }

  void write() {
    sending_ = std::move(unsent_.front());
    unsent_.pop_front();
    asio::async_write(stream_, asio::buffer(sending_),
                      [this, self = shared_from_this()](error_code error, size_t /*size*/) {
                        unsent_bytes_ -= std::exchange(sending_, {}).size();
                        if (error) disconnect();
                        if (!unsent_.empty()) write();
                      });
  }

  void read() {
    stream_.async_read_some(asio::buffer(record_),
                            [this, self = shared_from_this()](error_code error, size_t size) {
                              if (!error && receive({record_.data(), size})) return read();
                              disconnect();
                              if (!abandoned_) callbacks_.on_close();
                            });
  }

  // False if the connection is over.
  bool receive(ByteView bytes) {
    while (!abandoned_) {
      if (!fill(header_, sizeof(Length), bytes)) return true;
      Length length;
      std::memcpy(length.data(), header_.data(), sizeof length);
      if (length.value() > kMaxMessageBytes) return false;
      if (!fill(message_, length.value(), bytes)) return true;
      header_.clear();
      callbacks_.on_message(std::exchange(message_, {}));
    }
    return false;
  }

  static bool fill(Bytes& part, size_t size, ByteView& bytes) {
    const ByteView taken = bytes.substr(0, size - part.size());
    part += taken;
    bytes.remove_prefix(taken.size());
    return part.size() == size;
  }

  TlsStream stream_;
  Connection::Callbacks callbacks_;
  bool abandoned_ = false;

  std::array<char, kRecordBytes> record_{};
  Bytes header_;
  Bytes message_;

  std::deque<Bytes> unsent_;
  Bytes sending_;
  uint64_t unsent_bytes_ = 0;
};

class TlsConnection final : public Connection {
 public:
  TlsConnection(TlsStream stream, std::string peer)
      : wire_(std::make_shared<Wire>(std::move(stream))), peer_(std::move(peer)) {}
  ~TlsConnection() override { wire_->abandon(); }

  const std::string& peer() const override { return peer_; }
  void start(Callbacks callbacks) override { wire_->start(std::move(callbacks)); }
  void send(Bytes message) override { wire_->send(std::move(message)); }

 private:
  std::shared_ptr<Wire> wire_;
  std::string peer_;
};

}  // namespace

std::unique_ptr<Connection> make_tls_connection(TlsStream stream, std::string peer) {
  return std::make_unique<TlsConnection>(std::move(stream), std::move(peer));
}

}  // namespace tierswap
