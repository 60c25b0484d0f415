// A socket and the TLS session on it. Asio's own stream takes a system call, a handler and three
// copies for each record; here the socket reads and writes the session's buffers, several records
// at a time. Whoever starts a transfer keeps the stream alive, and unmoved, until it ends.
#pragma once

#include <openssl/ssl.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <span>

#include "base/result.h"
#include "base/units.h"
#include "io/linux/fd.h"

namespace tierswap {

// A session, and its two buffers of encrypted bytes.
class TlsSession {
 public:
  // What may be written to the session between sends. More would hold up the loop's other work.
  static constexpr uint64_t kBatchBytes = 64 * kKiB;
  // Where a thread has only bulk work. Each send wakes the other end, which costs more than a
  // record.
  static constexpr uint64_t kBulkBatchBytes = 256 * kKiB;

  TlsSession(SSL_CTX* context, uint64_t batch_bytes)
      : session_(SSL_new(context), SSL_free), batch_bytes_(batch_bytes) {
    constexpr uint64_t kHeaderBytes = 4 * kKiB;  // Of a batch's records.
    BIO* inner = nullptr;
    BIO* outer = nullptr;
    ensure(session_ && BIO_new_bio_pair(&inner, batch_bytes + kHeaderBytes, &outer,
                                        kBatchBytes + kHeaderBytes) == 1,
           "there is memory for a TLS session");
    SSL_set_bio(session(), inner, inner);
    network_bio_.reset(outer);
  }

  SSL* session() { return session_.get(); }
  uint64_t batch_bytes() const { return batch_bytes_; }

  // Only when the session wants to read, and so has emptied its buffer.
  std::span<char> room() { return span_from(BIO_nwrite0); }
  void note_received(size_t bytes) { advance(BIO_nwrite, bytes); }

  bool has_output() const { return BIO_ctrl_pending(network_bio_.get()) > 0; }
  // Only when it has output. This may not be all of it.
  std::span<char> output() { return span_from(BIO_nread0); }
  void note_sent(size_t bytes) { advance(BIO_nread, bytes); }

 private:
  std::span<char> span_from(int (*peek)(BIO*, char**)) {
    char* start = nullptr;
    const int size = peek(network_bio_.get(), &start);
    return {start, static_cast<size_t>(std::max(size, 0))};
  }

  void advance(int (*take)(BIO*, char**, int), size_t bytes) {
    char* start = nullptr;
    if (bytes > 0) take(network_bio_.get(), &start, static_cast<int>(bytes));
  }

  std::unique_ptr<SSL, void (*)(SSL*)> session_;
  std::unique_ptr<BIO, int (*)(BIO*)> network_bio_{nullptr, BIO_free};
  uint64_t batch_bytes_;
};

inline Result<boost::asio::ip::tcp::socket> adopt_socket(boost::asio::io_context& context,
                                                         boost::asio::ip::tcp protocol, Fd fd) {
  boost::asio::ip::tcp::socket socket(context);
  if (boost::system::error_code refusal; socket.assign(protocol, fd.get(), refusal))
    return fail(Code::unreachable, "epoll takes no more descriptors: " + refusal.message());
  fd.release();
  return socket;
}

class TlsStream : public TlsSession {
 public:
  TlsStream(boost::asio::ip::tcp::socket socket, SSL_CTX* context,
            uint64_t batch_bytes = kBatchBytes)
      : TlsSession(context, batch_bytes), socket_(std::move(socket)) {}

  boost::asio::ip::tcp::socket& socket() { return socket_; }

  // Fills some of room().
  void receive(auto on_end) {
    const std::span<char> into = room();
    socket_.async_read_some(boost::asio::buffer(into.data(), into.size()),
                            [this, on_end](boost::system::error_code error, size_t moved) {
                              note_received(moved);
                              on_end(error);
                            });
  }

  // Sends output().
  void send(auto on_end) {
    const std::span<char> from = output();
    boost::asio::async_write(socket_, boost::asio::buffer(from.data(), from.size()),
                             [this, on_end](boost::system::error_code error, size_t moved) {
                               note_sent(moved);
                               on_end(error);
                             });
  }

  // Lets another loop run it. No transfer may be in progress.
  Result<> move_to(boost::asio::io_context& context) {
    boost::system::error_code error;
    const auto protocol = socket_.local_endpoint(error).protocol();
    if (error) return fail(Code::unreachable, error.message());
    Fd released(socket_.release(error));
    auto moved = adopt_socket(context, protocol, std::move(released));
    if (!moved) return fail(moved);
    socket_ = std::move(*moved);
    return {};
  }

  void close() {
    boost::system::error_code ignored;
    socket_.close(ignored);  // NOLINT(bugprone-unused-return-value)
  }

 private:
  boost::asio::ip::tcp::socket socket_;
};

}  // namespace tierswap
