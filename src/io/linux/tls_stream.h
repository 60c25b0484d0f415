// A socket and the TLS session on it. Asio's own stream takes a system call, a handler and three
// copies for each record; here the socket reads and writes the session's buffers, several records
// at a time. Whoever starts a transfer keeps the stream alive, and unmoved, until it ends.
#pragma once

#include <openssl/ssl.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>

#include "base/result.h"
#include "base/units.h"

namespace tierswap {

class TlsStream {
 public:
  // What may be written to the session between sends. More would hold up the loop's other work.
  static constexpr uint64_t kBatchBytes = 64 * kKiB;

  TlsStream(boost::asio::ip::tcp::socket socket, SSL_CTX* context)
      : socket_(std::move(socket)), session_(SSL_new(context), SSL_free) {
    constexpr uint64_t kBufferBytes = kBatchBytes + 4 * kKiB;  // Records have headers.
    BIO* inner = nullptr;
    BIO* outer = nullptr;
    ensure(session_ && BIO_new_bio_pair(&inner, kBufferBytes, &outer, kBufferBytes) == 1,
           "there is memory for a TLS session");
    SSL_set_bio(session(), inner, inner);
    network_bio_.reset(outer);
  }

  boost::asio::ip::tcp::socket& socket() { return socket_; }
  SSL* session() { return session_.get(); }
  bool has_output() const { return BIO_ctrl_pending(network_bio_.get()) > 0; }

  // Only when the session wants to read, and so has emptied its buffer.
  void receive(auto on_end) {
    char* room = nullptr;
    const int size = BIO_nwrite0(network_bio_.get(), &room);
    socket_.async_read_some(boost::asio::buffer(room, size),
                            [this, on_end](boost::system::error_code error, size_t moved) {
                              char* filled = nullptr;
                              if (moved > 0)
                                BIO_nwrite(network_bio_.get(), &filled, static_cast<int>(moved));
                              on_end(error);
                            });
  }

  // Only when it has output. One call may not send all of it.
  void send(auto on_end) {
    char* output = nullptr;
    const int size = BIO_nread0(network_bio_.get(), &output);
    boost::asio::async_write(socket_, boost::asio::buffer(output, size),
                             [this, on_end](boost::system::error_code error, size_t moved) {
                               char* sent = nullptr;
                               if (moved > 0)
                                 BIO_nread(network_bio_.get(), &sent, static_cast<int>(moved));
                               on_end(error);
                             });
  }

  // Lets another loop run it. No transfer may be in progress.
  Result<> move_to(boost::asio::io_context& context) {
    boost::system::error_code error;
    const auto protocol = socket_.local_endpoint(error).protocol();
    if (error) return fail(Code::unreachable, error.message());
    socket_ = boost::asio::ip::tcp::socket(context, protocol, socket_.release());
    return {};
  }

  void close() {
    boost::system::error_code ignored;
    socket_.close(ignored);  // NOLINT(bugprone-unused-return-value)
  }

 private:
  boost::asio::ip::tcp::socket socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> session_;
  std::unique_ptr<BIO, int (*)(BIO*)> network_bio_{nullptr, BIO_free};
};

}  // namespace tierswap
