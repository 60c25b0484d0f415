#include "etcd/https_proxy.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "base/address.h"
#include "io/linux/tls_context.h"

namespace tierswap {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using Outside = asio::ssl::stream<beast::tcp_stream>;
using Inside = beast::basic_stream<asio::local::stream_protocol>;
using Response = http::response<http::string_body>;

constexpr Duration kPatience = 10s;
constexpr Duration kIdleTime = 1h;
constexpr size_t kMaxRequestBytes = 16 * kKiB;

// Shared with the connections. A connection that fails throws, and that ends it.
struct Door {
  tcp::acceptor acceptor;
  asio::ssl::context tls;
  ProxyRules rules;
};

// gRPC clients want to be told that HTTP/2 is spoken. Only those that are relayed will find it so.
int agree_to_http2(SSL* /*session*/, const unsigned char** chosen, unsigned char* chosen_size,
                   const unsigned char* offered, unsigned offered_size, void* /*argument*/) {
  if (std::string_view(reinterpret_cast<const char*>(offered), offered_size) != "\002h2")
    return SSL_TLSEXT_ERR_NOACK;
  *chosen = offered + 1;
  *chosen_size = *offered;
  return SSL_TLSEXT_ERR_OK;
}

// Closing both ends stops the flow in the other direction too.
awaitable<void> pour(auto& from, auto& to) {
  std::string bytes(kMaxRequestBytes, 0);
  boost::system::error_code ended;
  auto noting_end = asio::redirect_error(use_awaitable, ended);
  while (!ended) {
    const size_t size = co_await from.async_read_some(asio::buffer(bytes), noting_end);
    if (!ended) co_await asio::async_write(to, asio::buffer(bytes, size), noting_end);
  }
  beast::get_lowest_layer(from).close();
  beast::get_lowest_layer(to).close();
}

awaitable<Response> pass_on(Inside& inside, std::string path, std::string body) {
  http::request<http::string_body> request{http::verb::post, path, 11, std::move(body)};
  request.set(http::field::host, "localhost");
  request.prepare_payload();
  inside.expires_after(kPatience);
  co_await http::async_write(inside, request, use_awaitable);
  beast::flat_buffer buffer;
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxHttpAnswerBytes);
  co_await http::async_read(inside, buffer, parser, use_awaitable);
  co_return Response{parser.get().result(), 11, std::move(parser.get().body())};
}

awaitable<void> screen_requests(const ProxyRules& rules, std::string caller, Outside& outside,
                                Inside& inside) {
  for (beast::flat_buffer buffer(kMaxRequestBytes);;) {
    http::request_parser<http::string_body> parser;
    parser.body_limit(kMaxRequestBytes);
    outside.next_layer().expires_after(kIdleTime);
    co_await http::async_read(outside, buffer, parser, use_awaitable);

    const ProxyRules::Request request{caller, parser.get().target(), parser.get().body()};
    ProxyRules::Ruling ruling = rules.screen(request);
    Response response;
    if (const auto* own = std::get_if<HttpAnswer>(&ruling)) {
      response = {static_cast<http::status>(own->status), 11, own->body};
    } else {
      response = co_await pass_on(inside, request.path, std::move(std::get<std::string>(ruling)));
    }
    response.prepare_payload();
    outside.next_layer().expires_after(kPatience);
    co_await http::async_write(outside, response, use_awaitable);
  }
}

awaitable<void> serve(std::shared_ptr<Door> door, tcp::socket socket) {
  using asio::experimental::awaitable_operators::operator&&;
  socket.set_option(tcp::no_delay(true));
  socket.set_option(tcp::socket::keep_alive(true));
  Inside inside(socket.get_executor());
  Outside outside(std::move(socket), door->tls);
  outside.next_layer().expires_after(kPatience);
  co_await outside.async_handshake(Outside::server, use_awaitable);
  outside.next_layer().expires_never();
  const Result<std::string> caller = name_in(SSL_get0_peer_certificate(outside.native_handle()));
  if (!caller) co_return;

  const ProxyRules& rules = door->rules;
  if (!rules.socket.empty()) co_await inside.socket().async_connect({rules.socket}, use_awaitable);
  if (rules.trusts && rules.trusts(*caller)) {
    co_await (pour(outside, inside) && pour(inside, outside));
  } else {
    co_await screen_requests(rules, *caller, outside, inside);
  }
}

awaitable<void> keep_accepting(std::shared_ptr<Door> door) {
  const auto executor = door->acceptor.get_executor();
  while (door->acceptor.is_open()) {
    boost::system::error_code error;
    tcp::socket socket =
        co_await door->acceptor.async_accept(asio::redirect_error(use_awaitable, error));
    if (error) {
      co_await asio::steady_timer(executor, 50ms).async_wait(use_awaitable);
    } else {
      asio::co_spawn(executor, serve(door, std::move(socket)), asio::detached);
    }
  }
}

class BeastProxy final : public HttpsProxy {
 public:
  explicit BeastProxy(std::shared_ptr<Door> door) : door_(std::move(door)) {
    asio::co_spawn(door_->acceptor.get_executor(), keep_accepting(door_), asio::detached);
  }
  ~BeastProxy() override {
    boost::system::error_code ignored;
    std::ignore = door_->acceptor.close(ignored);
  }

 private:
  std::shared_ptr<Door> door_;
};

}  // namespace

Result<std::unique_ptr<HttpsProxy>> HttpsProxy::open(LinuxLoop& loop, const std::string& address,
                                                     const TlsFiles& files, ProxyRules rules) {
  const Result<Address> parsed = parse_address(address);
  if (!parsed) return fail(parsed);
  Result<asio::ssl::context> tls = make_tls_context(files);
  if (!tls) return fail(tls);
  SSL_CTX_set_alpn_select_cb(tls->native_handle(), agree_to_http2, nullptr);
  try {
    const tcp::endpoint endpoint(asio::ip::make_address(parsed->host), parsed->port);
    return std::make_unique<BeastProxy>(std::make_shared<Door>(
        tcp::acceptor(loop.context(), endpoint), std::move(*tls), std::move(rules)));
  } catch (const boost::system::system_error& error) {
    return fail(Code::io, "cannot listen on " + address + ": " + error.code().message());
  }
}

}  // namespace tierswap
