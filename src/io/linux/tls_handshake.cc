#include "io/linux/tls_handshake.h"

#include <netinet/tcp.h>
#include <openssl/err.h>

#include <boost/asio/ssl/error.hpp>

#include "io/linux/name_lookup.h"
#include "io/linux/tls_context.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// TCP keepalives close the connection to a peer that has vanished within a minute.
void set_socket_options(int socket) {
  const auto set = [&](int level, int option, int value) {
    ::setsockopt(socket, level, option, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, 60'000);
  avoid_bbr(socket);  // A route can still have chosen it.
  ::fcntl(socket, F_SETFD, FD_CLOEXEC);
}

}  // namespace

// BBR takes a short burst for the link's speed, overruns a slow link's queue and then stands
// still for 200 ms, again and again. Any process may choose Reno.
void avoid_bbr(int socket) {
  std::array<char, 16> congestion_control{};
  socklen_t size = congestion_control.size() - 1;
  ::getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, congestion_control.data(), &size);
  if (std::string_view(congestion_control.data()).starts_with("bbr"))
    ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
}

TlsHandshake::TlsHandshake(TlsStream stream, Answer answer)
    : stream_(std::move(stream)),
      answer_(std::move(answer)),
      timer_(stream_.socket().get_executor()) {}

void TlsHandshake::dial(const Address& address) {
  const auto found = [this](const Tcp::resolver::results_type& results) {
    set_timeout(tuning::kTcpConnectTimeout, "no answer");
    connect({results.begin(), results.end()});
  };
  // Host names are resolved on one thread. An IP address must not wait there behind a slow lookup.
  const auto executor = stream_.socket().get_executor();
  error_code is_name;
  const auto results = Tcp::resolver(executor).resolve(address.host, std::to_string(address.port),
                                                       Tcp::resolver::numeric_host, is_name);
  if (!is_name) return found(results);
  look_up(executor, address,
          [this, self = shared_from_this(), found](error_code error, const auto& results) {
            if (!failed(error)) found(results);
          });
}

// Asio's own loop over addresses gives no chance to set an option on each new socket.
void TlsHandshake::connect(std::vector<Tcp::endpoint> endpoints) {
  const Tcp::endpoint first = endpoints.at(0);
  endpoints.erase(endpoints.begin());
  stream_.close();
  Tcp::socket& socket = stream_.socket();
  error_code unopened;  // async_connect() then tries again, and reports it.
  if (!socket.open(first.protocol(), unopened)) avoid_bbr(socket.native_handle());
  socket.async_connect(
      first, [this, self = shared_from_this(), rest = std::move(endpoints)](error_code error) {
        if (error && given_up_.empty() && !rest.empty()) return connect(rest);
        if (failed(error)) return;
        SSL_set_connect_state(stream_.session());
        start_handshake(tuning::kClientHandshakeTimeout);
      });
}

void TlsHandshake::accept() {
  SSL_set_accept_state(stream_.session());
  start_handshake(tuning::kServerHandshakeTimeout);
}

void TlsHandshake::start_handshake(Duration limit) {
  set_socket_options(stream_.socket().native_handle());
  set_timeout(limit, "no handshake in time");
  advance();
}

void TlsHandshake::advance() {
  const auto resume = [this, self = shared_from_this()](error_code error) {
    if (!failed(refusal_ ? refusal_ : error)) advance();
  };
  ERR_clear_error();
  const int step = SSL_get_error(stream_.session(), SSL_do_handshake(stream_.session()));
  if (step != SSL_ERROR_NONE && step != SSL_ERROR_WANT_READ && step != SSL_ERROR_WANT_WRITE) {
    const auto reason = static_cast<int>(ERR_get_error());
    refusal_ = reason != 0 ? error_code(reason, asio::error::get_ssl_category()) : asio::error::eof;
  }
  if (stream_.has_output()) return stream_.send(resume);
  if (failed(refusal_)) return;
  if (step != SSL_ERROR_NONE) return stream_.receive(resume);
  answer_(std::move(stream_));
}

void TlsHandshake::set_timeout(Duration limit, std::string_view reason) {
  timer_.expires_after(limit);
  timer_.async_wait([weak = weak_from_this(), due = timer_.expiry(), reason](error_code) {
    const auto self = weak.lock();
    if (self && self->timer_.expiry() == due) self->give_up(std::string(reason));
  });
}

void TlsHandshake::give_up(std::string why) {
  given_up_ = std::move(why);
  stream_.close();
}

bool TlsHandshake::failed(const error_code& error) {
  if (!error && given_up_.empty()) return false;
  answer_(fail(Code::unreachable, given_up_.empty() ? explain_handshake(error) : given_up_));
  return true;
}

}  // namespace tierswap
