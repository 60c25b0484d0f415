#include "etcd/https_proxy.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <map>

#include "base/address.h"
#include "base/deferred.h"
#include "etcd/relay.h"
#include "etcd/tuning.h"
#include "io/key_value.h"
#include "io/linux/listen_address.h"
#include "io/linux/tls_context.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

// A swap's values travel in base64, beside its key and a veto's.
static_assert(KeyValue::kMaxSwapBytes * 4 / 3 + 2 * kKiB <= tuning::kProxyMaxRequestBytes);
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using ClientStream = asio::ssl::stream<beast::tcp_stream>;
using ServerStream = beast::basic_stream<asio::local::stream_protocol>;
using Response = http::response<http::string_body>;

// What one key that is not trusted takes, over all its connections.
struct Load {
  std::map<uint64_t, ClientStream*> connections{};  // The oldest first.
  Time paid_at{};      // When its requests so far will have been within its share.
  size_t answers = 0;  // That are being fetched or sent.

  bool has_turn() const {
    return paid_at <= std::chrono::steady_clock::now() &&
           answers < tuning::kProxyMaxAnswersPerCaller;
  }

  void charge(Duration cost) {
    paid_at = std::max(paid_at, std::chrono::steady_clock::now() - tuning::kProxyBurst) + cost;
  }
};

// Shared with the connections. An I/O error throws, which ends that connection's coroutine.
struct ProxyState {
  tcp::acceptor acceptor;
  std::shared_ptr<TlsKeys> keys;
  ProxyRules rules;
  std::map<uint64_t, ClientStream*> handshakes{};  // The oldest first.
  uint64_t callers = 0;
  std::map<std::string, Load> loads{};  // By the caller's public key. Never erased.

  // A renewed certificate has the same key. One that replaces a revoked key starts afresh.
  Load& load_of(const SSL* session) {
    const ASN1_BIT_STRING* key = X509_get0_pubkey_bitstr(SSL_get0_peer_certificate(session));
    return loads[std::string(key->data, key->data + key->length)];
  }
};

// gRPC clients, such as etcdctl, require HTTP/2 to be negotiated. That works only for trusted
// callers, whose bytes are relayed unread.
int agree_to_http2(SSL* /*session*/, const unsigned char** chosen, unsigned char* chosen_size,
                   const unsigned char* offered, unsigned offered_size, void* /*argument*/) {
  if (std::string_view(reinterpret_cast<const char*>(offered), offered_size) != "\002h2")
    return SSL_TLSEXT_ERR_NOACK;
  *chosen = offered + 1;
  *chosen_size = *offered;
  return SSL_TLSEXT_ERR_OK;
}

// Call it only with bytes to send: etcd 3.5 cannot stop while a connection has sent it nothing.
awaitable<void> connect_once(const ProxyRules& rules, ServerStream& server) {
  if (!server.socket().is_open())
    co_await server.socket().async_connect({rules.socket}, use_awaitable);
}

awaitable<Response> forward_request(ServerStream& server, std::string path, std::string body) {
  http::request<http::string_body> request{http::verb::post, path, 11, std::move(body)};
  request.set(http::field::host, "localhost");
  request.prepare_payload();
  server.expires_after(tuning::kProxyIoTimeout);
  co_await http::async_write(server, request, use_awaitable);
  beast::flat_buffer buffer(kMaxUnparsedHttpBytes);
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxHttpAnswerBytes);
  co_await http::async_read(server, buffer, parser, use_awaitable);
  co_return Response{parser.get().result(), 11, std::move(parser.get().body())};
}

// A request that waits has cost nothing yet. Returns whether its turn has come.
awaitable<bool> await_turn(const Load& load, ClientStream& client) {
  const Time deadline = std::chrono::steady_clock::now() + tuning::kProxyIoTimeout;
  while (!load.has_turn()) {
    asio::steady_timer pause(client.get_executor(), tuning::kProxyTurnInterval);
    co_await pause.async_wait(use_awaitable);
    if (!client.lowest_layer().is_open() || pause.expiry() > deadline) co_return false;
  }
  co_return true;
}

// `load` is null for a trusted caller.
awaitable<void> filter_requests(const ProxyState& state, std::string caller, Load* load,
                                ClientStream& client, ServerStream& server,
                                beast::flat_buffer& buffer) {
  for (;;) {
    http::request_parser<http::string_body> parser;
    parser.body_limit(load ? tuning::kProxyMaxRequestBytes : tuning::kProxyMaxOperatorRequestBytes);
    client.next_layer().expires_after(tuning::kProxyIdleTimeout);
    co_await http::async_read(client, buffer, parser, use_awaitable);
    if (load) {
      if (!co_await await_turn(*load, client)) co_return;
      load->charge(tuning::kProxyRequestCost +
                   std::ssize(parser.get().body()) * tuning::kProxyRequestByteCost);
      ++load->answers;
    }
    const Deferred answered([&] {
      if (load) --load->answers;
    });
    if (state.keys->has_revoked_peer(client.native_handle())) co_return;

    ProxyRules::Request request{caller, parser.get().target(), parser.get().body()};
    ProxyRules::Decision decision = state.rules.authorize(request);
    Response response;
    if (const auto* own = std::get_if<HttpAnswer>(&decision)) {
      response = {static_cast<http::status>(own->status), 11, own->body};
    } else {
      request.body = std::move(std::get<std::string>(decision));
      std::optional<HttpAnswer> fetched;
      if (state.rules.fetches) fetched = co_await state.rules.fetches(request);
      if (fetched) {
        response = {static_cast<http::status>(fetched->status), 11, std::move(fetched->body)};
      } else {
        co_await connect_once(state.rules, server);
        response = co_await forward_request(server, request.path, request.body);
      }
    }
    if (load) load->charge(std::ssize(response.body()) * tuning::kProxyAnswerByteCost);
    if (state.rules.confirms && !std::holds_alternative<HttpAnswer>(decision) &&
        response.result() == http::status::ok) {
      const bool is_confirmed = co_await state.rules.confirms(request, response.body());
      if (!is_confirmed)
        response = {http::status::service_unavailable, 11, "no other member confirms its answer"};
    }
    response.prepare_payload();
    client.next_layer().expires_after(state.rules.answer_timeout);
    co_await http::async_write(client, response, use_awaitable);
  }
}

// Anybody can begin one, so beyond a limit the oldest is ended.
awaitable<void> shake_hands(std::shared_ptr<ProxyState> state, ClientStream& client) {
  if (state->handshakes.size() == tuning::kMaxPendingHandshakes)
    state->handshakes.extract(state->handshakes.begin()).mapped()->next_layer().close();
  const uint64_t id = ++state->callers;
  state->handshakes.emplace(id, &client);
  const Deferred ended([&] { state->handshakes.erase(id); });
  client.next_layer().expires_after(tuning::kProxyIoTimeout);
  co_await client.async_handshake(ClientStream::server, use_awaitable);
}

awaitable<void> serve(std::shared_ptr<ProxyState> state, tcp::socket socket) {
  using asio::experimental::awaitable_operators::operator&&;
  socket.set_option(tcp::no_delay(true));
  socket.set_option(tcp::socket::keep_alive(true));
  ServerStream server(socket.get_executor());
  ClientStream client(std::move(socket), state->keys->context());
  co_await shake_hands(state, client);
  const Result<std::string> caller = certified_peer(client.native_handle(), *state->keys);
  if (!caller) co_return;

  const ProxyRules& rules = state->rules;
  Load* load = rules.trusts(*caller) ? nullptr : &state->load_of(client.native_handle());
  const uint64_t id = ++state->callers;
  if (load) {
    if (load->connections.size() == tuning::kProxyMaxConnectionsPerCaller)
      load->connections.extract(load->connections.begin()).mapped()->next_layer().close();
    load->connections.emplace(id, &client);
  }
  const Deferred ended([&] {
    if (load) load->connections.erase(id);
  });
  beast::flat_buffer received(tuning::kProxyMaxRequestBytes);
  client.next_layer().expires_after(tuning::kProxyIdleTimeout);
  received.commit(co_await asio::async_read(client, received.prepare(ProxyRules::kOpeningBytes),
                                            use_awaitable));
  client.next_layer().expires_never();
  const std::string opening = beast::buffers_to_string(received.data());
  if (rules.relays && rules.relays(*caller, opening)) {
    if (rules.admits && !co_await rules.admits(*caller, opening)) co_return;
    co_await connect_once(rules, server);
    co_await asio::async_write(server, received.data(), use_awaitable);
    const auto is_revoked = [&] { return state->keys->has_revoked_peer(client.native_handle()); };
    co_await (relay(client, server, is_revoked) && relay(server, client, is_revoked));
  } else if (rules.authorize) {
    co_await filter_requests(*state, *caller, load, client, server, received);
  }
}

awaitable<void> accept_loop(std::shared_ptr<ProxyState> state) {
  const auto executor = state->acceptor.get_executor();
  while (state->acceptor.is_open()) {
    boost::system::error_code error;
    tcp::socket socket =
        co_await state->acceptor.async_accept(asio::redirect_error(use_awaitable, error));
    if (error) {
      co_await asio::steady_timer(executor, tuning::kProxyAcceptRetryDelay)
          .async_wait(use_awaitable);
    } else {
      asio::co_spawn(executor, serve(state, std::move(socket)), asio::detached);
    }
  }
}

class BeastProxy final : public HttpsProxy {
 public:
  explicit BeastProxy(std::shared_ptr<ProxyState> state) : state_(std::move(state)) {
    asio::co_spawn(state_->acceptor.get_executor(), accept_loop(state_), asio::detached);
  }
  ~BeastProxy() override {
    boost::system::error_code ignored;
    std::ignore = state_->acceptor.close(ignored);
  }

  void hang_up_on_untrusted() override {
    for (const auto& [key, load] : state_->loads) {
      for (const auto& [id, client] : load.connections) client->next_layer().close();
    }
  }

 private:
  std::shared_ptr<ProxyState> state_;
};

}  // namespace

Result<std::unique_ptr<HttpsProxy>> HttpsProxy::open(LinuxLoop& loop, const std::string& address,
                                                     const TlsFiles& files, ProxyRules rules) {
  const Result<Address> parsed = parse_address(address);
  if (!parsed) return fail(parsed);
  auto keys = TlsKeys::load(files, [](const TlsFiles& changed) {
    Result<asio::ssl::context> tls = make_tls_context(changed);
    if (tls) SSL_CTX_set_alpn_select_cb(tls->native_handle(), agree_to_http2, nullptr);
    return tls;
  });
  if (!keys) return fail(keys);
  try {
    tcp::acceptor acceptor =
        bind_to(loop.context(), {asio::ip::make_address(parsed->host), parsed->port});
    acceptor.listen();
    return std::make_unique<BeastProxy>(
        std::make_shared<ProxyState>(std::move(acceptor), std::move(*keys), std::move(rules)));
  } catch (const boost::system::system_error& error) {
    return fail(Code::io, "cannot listen on " + address + ": " + error.code().message());
  }
}

}  // namespace tierswap
