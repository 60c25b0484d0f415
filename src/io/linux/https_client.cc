#include "io/linux/https_client.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "base/address.h"
#include "io/linux/name_lookup.h"
#include "io/linux/tls_context.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::use_awaitable;
using asio::ip::tcp;
using Stream = asio::ssl::stream<tcp::socket>;

// Shared with the exchanges, which may outlive the client.
struct Server {
  Address address;
  std::string node;
  std::shared_ptr<TlsKeys> keys;
  std::optional<std::chrono::sys_seconds> certificate_expiry;
  std::vector<std::unique_ptr<Stream>> idle{};
  size_t max_idle = tuning::kMaxIdleHttpsConnections;
  std::shared_ptr<NameLookup> lookup{};
  size_t late_handshakes = 0;  // Of calls that have timed out.

  void keep(std::unique_ptr<Stream>& stream) {
    if (idle.size() < max_idle) idle.push_back(std::move(stream));
    stream.reset();
  }
};

struct Exchange {
  http::request<http::string_body> request;
  TimerId timer{};
  std::unique_ptr<Stream> stream{};
  bool shakes_hands = false;
  bool has_late_handshake = false;
  bool sent = false;
  bool given_up = false;
  Promise<HttpAnswer> answered{};

  void close() const {
    boost::system::error_code ignored;
    if (stream) std::ignore = stream->next_layer().close(ignored);
  }
  void fail(std::string why) {
    given_up = true;
    answered.set({.sent = sent, .body = std::move(why)});
  }
  void give_up(std::string why) {
    close();
    fail(std::move(why));
  }
};

// Unlike a node, an external etcd may speak an earlier version of TLS.
Result<asio::ssl::context> make_client_context(const TlsFiles& files) {
  asio::ssl::context context(asio::ssl::context::tls_client);
  try {
    context.load_verify_file(files.ca);
    context.use_certificate_chain_file(files.certificate);
    context.use_private_key_file(files.key, asio::ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    return fail(Code::invalid, "cannot use " + files.certificate.string() + " with its key and " +
                                   files.ca.string() + ": " + error.code().message());
  }
  context.set_verify_mode(asio::ssl::verify_peer);
  return context;
}

bool has_unacknowledged_bytes(Stream& stream) {
  int bytes = 0;
  return ::ioctl(stream.next_layer().native_handle(), SIOCOUTQ, &bytes) != 0 || bytes > 0;
}

// While this is on, the connection breaks once the server's kernel misses a keepalive.
void probe_server(Stream& stream, bool on) {
  const auto set = [&](int level, int option, int value) {
    ::setsockopt(stream.next_layer().native_handle(), level, option, &value, sizeof value);
  };
  set(SOL_SOCKET, SO_KEEPALIVE, on ? 1 : 0);
  set(IPPROTO_TCP, TCP_KEEPCNT, 1);
  set(IPPROTO_TCP, TCP_KEEPINTVL, tuning::kLateHandshakeProbeSeconds);
  set(IPPROTO_TCP, TCP_KEEPIDLE, tuning::kLateHandshakeProbeSeconds);
}

asio::awaitable<void> connect(std::shared_ptr<Server> shared, Exchange& exchange) {
  Server& server = *shared;
  const auto executor = co_await asio::this_coro::executor;
  server.lookup->begin(executor);
  while (server.lookup->awaits_first_answer() && !exchange.given_up) {
    asio::steady_timer pause(executor, tuning::kNameLookupPollInterval);
    co_await pause.async_wait(use_awaitable);
  }
  if (exchange.given_up) co_return;
  if (server.lookup->endpoints.empty()) throw boost::system::system_error(server.lookup->error);
  const tcp::resolver::results_type endpoints = server.lookup->endpoints;
  exchange.stream = std::make_unique<Stream>(executor, server.keys->context());
  if (server.node.empty())
    exchange.stream->set_verify_callback(asio::ssl::host_name_verification(server.address.host));
  co_await asio::async_connect(exchange.stream->next_layer(), endpoints, use_awaitable);
  exchange.stream->next_layer().set_option(tcp::no_delay(true));
  if (exchange.given_up) co_return;
  exchange.shakes_hands = true;
  boost::system::error_code error;
  co_await exchange.stream->async_handshake(Stream::client,
                                            asio::redirect_error(use_awaitable, error));
  exchange.shakes_hands = false;
  if (exchange.has_late_handshake) --server.late_handshakes;
  if (error) throw boost::system::system_error(error);
  if (!exchange.has_late_handshake) co_return;
  probe_server(*exchange.stream, false);
  server.keep(exchange.stream);
}

// Before every request, since the certificate may have been revoked since the handshake.
void check_server(Server& server, Exchange& exchange) {
  const SSL* session = exchange.stream->native_handle();
  const Certificate certificate(SSL_get0_peer_certificate(session));
  server.certificate_expiry = certificate.expiry();
  if (server.keys->has_revoked_peer(session)) {
    exchange.give_up(kWasRevoked);
  } else if (!server.node.empty() && certificate.name() != server.node) {
    exchange.give_up(certificate.name().value_or("another node") + " answers there");
  }
}

// A server that has restarted has closed its end, and one that has revoked a former key closes it
// at the next request. Neither says anything about whether the server answers now.
void drop_stale_connections(Server& server) {
  const SSL_CTX* current = server.keys->context().native_handle();
  std::erase_if(server.idle, [current](const std::unique_ptr<Stream>& stream) {
    pollfd closed{.fd = stream->next_layer().native_handle(), .events = POLLIN};
    return SSL_get_SSL_CTX(stream->native_handle()) != current || ::poll(&closed, 1, 0) != 0;
  });
}

asio::awaitable<HttpAnswer> converse(std::shared_ptr<Server> server,
                                     std::shared_ptr<Exchange> exchange, HttpsClient::Sink sink) {
  drop_stale_connections(*server);
  while (server->idle.empty() && server->late_handshakes > 0) {
    asio::steady_timer pause(co_await asio::this_coro::executor,
                             tuning::kLateHandshakePollInterval);
    co_await pause.async_wait(use_awaitable);
    if (exchange->given_up) co_return HttpAnswer{};
  }
  if (server->idle.empty()) {
    co_await connect(server, *exchange);
  } else {
    exchange->stream = std::move(server->idle.back());
    server->idle.pop_back();
  }
  if (!exchange->given_up) check_server(*server, *exchange);
  if (exchange->given_up) co_return HttpAnswer{};

  exchange->sent = true;
  co_await http::async_write(*exchange->stream, exchange->request, use_awaitable);
  boost::beast::flat_buffer buffer(kMaxUnparsedHttpBytes);
  http::response_parser<http::string_body> parser;
  parser.body_limit(sink ? UINT64_MAX : kMaxHttpAnswerBytes);
  parser.eager(true);
  while (!parser.is_done()) {
    if (parser.is_header_done()) buffer.reserve(tuning::kHttpsReadBytes);
    co_await http::async_read_some(*exchange->stream, buffer, parser, use_awaitable);
    if (sink && !exchange->given_up) sink(std::exchange(parser.get().body(), {}));
  }

  if (parser.keep_alive() && exchange->stream->next_layer().is_open())
    server->keep(exchange->stream);
  co_return HttpAnswer{true, parser.get().result_int(), std::move(parser.get().body())};
}

std::string reason_of(const std::exception_ptr& failure) {
  try {
    std::rethrow_exception(failure);
  } catch (const boost::system::system_error& error) {
    return error.code().message();
  }
}

class BeastClient final : public HttpsClient {
 public:
  BeastClient(LinuxLoop& loop, std::shared_ptr<Server> server)
      : loop_(loop), server_(std::move(server)) {}

  void keep_open_up_to(size_t idle_connections) override { server_->max_idle = idle_connections; }

  Future<HttpAnswer> request(const std::string& method, std::string path, std::string json,
                             Duration timeout) override {
    return send({http::string_to_verb(method), path, 11, std::move(json)}, timeout);
  }

  Future<HttpAnswer> get_with(const Headers& headers, std::string path, Duration timeout) override {
    http::request<http::string_body> request(http::verb::get, path, 11);
    for (const auto& [name, value] : headers) request.set(name, value);
    return send(std::move(request), timeout);
  }

  Future<HttpAnswer> stream(std::string path, std::string json, Duration timeout,
                            Sink sink) override {
    return send({http::verb::post, path, 11, std::move(json)}, timeout, std::move(sink));
  }

  std::optional<std::chrono::sys_seconds> certificate_expiry() const override {
    return server_->certificate_expiry;
  }

 private:
  Future<HttpAnswer> send(http::request<http::string_body> request, Duration timeout,
                          Sink sink = {}) {
    const auto exchange = std::make_shared<Exchange>(std::move(request));
    exchange->request.set(http::field::host, server_->address.host);
    exchange->request.prepare_payload();

    const auto fail_with = [server = server_, exchange](std::string why) {
      // Whatever broke this connection has likely broken them too.
      if (!exchange->given_up) server->idle.clear();
      exchange->give_up(std::move(why));
    };
    // A handshake costs a server as much as many calls. If its callers hung up whenever it is late,
    // it would do nothing but greet them again, and never catch up (journal/bugs/2994). But
    // other calls wait for a late handshake, and after a partition TCP may wait many seconds to
    // retransmit. So it is kept only while the server's kernel answers, as a busy server's does.
    const auto time_out = [&loop = loop_, server = server_, exchange, has_sink = bool(sink)] {
      exchange->has_late_handshake =
          exchange->shakes_hands && !has_unacknowledged_bytes(*exchange->stream);
      if (exchange->has_late_handshake) {
        ++server->late_handshakes;
        probe_server(*exchange->stream, true);
      } else if (!exchange->sent || has_sink) {
        return exchange->give_up("no answer in time");
      }
      exchange->timer =
          loop.at(loop.now() + tuning::kLateHttpsCallTimeout, [exchange] { exchange->close(); });
      exchange->fail("no answer in time");
    };
    const auto start_timer = [&loop = loop_, timeout, exchange, time_out] {
      exchange->timer = loop.at(loop.now() + timeout, time_out);
    };
    start_timer();
    Sink on_piece;
    if (sink) {
      on_piece = [&loop = loop_, exchange, start_timer, sink = std::move(sink)](ByteView piece) {
        sink(piece);
        loop.cancel(exchange->timer);
        start_timer();
      };
    }
    asio::co_spawn(
        loop_.context(), converse(server_, exchange, std::move(on_piece)),
        [&loop = loop_, exchange, fail_with](const std::exception_ptr& failure, HttpAnswer answer) {
          loop.cancel(exchange->timer);
          if (failure) return fail_with(reason_of(failure));
          exchange->answered.set(std::move(answer));
        });
    return exchange->answered.future();
  }

  LinuxLoop& loop_;
  std::shared_ptr<Server> server_;
};

}  // namespace

Result<std::unique_ptr<HttpsClient>> HttpsClient::make(LinuxLoop& loop, const std::string& address,
                                                       const TlsFiles& files, std::string node) {
  const Result<Address> parsed = parse_address(address);
  if (!parsed) return fail(parsed);
  const auto server = std::make_shared<Server>();
  server->address = *parsed;
  server->lookup = std::make_shared<NameLookup>(*parsed);
  auto keys = TlsKeys::load(files, make_client_context);
  if (!keys) return fail(keys);
  server->keys = std::move(*keys);
  server->node = std::move(node);
  return std::make_unique<BeastClient>(loop, server);
}

}  // namespace tierswap
