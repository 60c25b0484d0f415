#include "etcd/peer_dialer.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/tcp_stream.hpp>

#include "etcd/command_line.h"
#include "etcd/relay.h"
#include "io/linux/fd.h"
#include "io/linux/name_lookup.h"
#include "io/linux/tls_context.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

namespace asio = boost::asio;
using asio::awaitable;
using asio::use_awaitable;
using Unix = asio::local::stream_protocol;
using MemberStream = asio::ssl::stream<boost::beast::tcp_stream>;

// The way to one other member. It is shared with the connections.
struct Route {
  std::string member;
  std::shared_ptr<NameLookup> lookup;
  std::shared_ptr<TlsKeys> keys;
  Unix::acceptor acceptor;
  RaftGate& gate;
  std::string last_failure{};
};

// etcd sets no timeout on a Unix socket, so TCP must notice a link that has gone silent.
void set_socket_options(int socket) {
  const auto set = [&](int level, int option, int value) {
    ::setsockopt(socket, level, option, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set(IPPROTO_TCP, TCP_KEEPCNT, tuning::kEtcdPeerSilence / 1s - 1);
}

// Returns why it failed, or nothing.
awaitable<std::string> dial(Route& route, MemberStream& member) {
  route.lookup->begin(member.get_executor());
  const Time deadline = std::chrono::steady_clock::now() + tuning::kEtcdPeerConnectTimeout;
  while (route.lookup->awaits_first_answer() && std::chrono::steady_clock::now() < deadline) {
    asio::steady_timer pause(member.get_executor(), tuning::kNameLookupPollInterval);
    co_await pause.async_wait(use_awaitable);
  }
  const NameLookup::Resolver::results_type endpoints = route.lookup->endpoints;
  if (endpoints.empty()) co_return "its name is not resolved";

  boost::system::error_code error;
  auto noting_error = asio::redirect_error(use_awaitable, error);
  member.next_layer().expires_after(tuning::kEtcdPeerConnectTimeout);
  co_await member.next_layer().async_connect(endpoints, noting_error);
  if (error) co_return error.message();
  set_socket_options(member.next_layer().socket().native_handle());
  member.next_layer().expires_after(tuning::kProxyIoTimeout);
  co_await member.async_handshake(MemberStream::client, noting_error);
  if (error) co_return explain_handshake(error);
  member.next_layer().expires_never();

  const Result<std::string> name = certified_peer(member.native_handle(), *route.keys);
  if (!name) co_return name.error().message;
  co_return *name == route.member ? "" : *name + " answers there";
}

// etcd sends a request only once the last has been answered, so each begins a read.
awaitable<bool> may_send(RaftGate& gate, ByteView bytes) {
  co_return !bytes.starts_with("POST /raft/snapshot ") || co_await gate.may_send_database();
}

// etcd sees only that its connection was closed, so the reason is logged here.
awaitable<void> pass_on(std::shared_ptr<Route> route, Unix::socket etcd) {
  using asio::experimental::awaitable_operators::operator&&;
  MemberStream member(etcd.get_executor(), route->keys->context());
  const std::string failure = co_await dial(*route, member);
  const bool is_news = std::exchange(route->last_failure, failure) != failure;
  if (!failure.empty()) {
    if (is_news) spdlog::warn("cannot reach {}: {}", route->member, failure);
    co_return;
  }
  if (!co_await route->gate.may_listen_to(route->member)) co_return;
  const auto may_pass = std::bind_front(may_send, std::ref(route->gate));
  const auto is_revoked = [&] { return route->keys->has_revoked_peer(member.native_handle()); };
  co_await (relay(etcd, member, is_revoked, may_pass) && relay(member, etcd, is_revoked));
}

awaitable<void> accept_loop(std::shared_ptr<Route> route) {
  const auto executor = route->acceptor.get_executor();
  for (;;) {
    boost::system::error_code error;
    Unix::socket etcd =
        co_await route->acceptor.async_accept(asio::redirect_error(use_awaitable, error));
    if (error) {
      asio::steady_timer pause(executor, tuning::kProxyAcceptRetryDelay);
      co_await pause.async_wait(use_awaitable);
    } else {
      asio::co_spawn(executor, pass_on(route, std::move(etcd)), asio::detached);
    }
  }
}

// Whoever connects speaks with this member's key, so only its own user may.
Result<Unix::acceptor> listen_privately(LinuxLoop& loop, const std::string& path) {
  ::unlink(path.c_str());
  try {
    Unix::acceptor acceptor(loop.context(), Unix());
    if (::fchmod(acceptor.native_handle(), 0600) != 0) return fail_errno("cannot protect " + path);
    acceptor.bind(path);
    acceptor.listen();
    return acceptor;
  } catch (const boost::system::system_error& error) {
    return fail(Code::io, "cannot listen on " + path + ": " + error.code().message());
  }
}

}  // namespace

Result<> dial_peers_for_etcd(LinuxLoop& loop, const EtcdMemberConfig& config, RaftGate& gate) {
  const auto keys = TlsKeys::load(config.tls, make_tls_context);
  if (!keys) return fail(keys);
  for (uint32_t id = 0; id < config.peers.size(); ++id) {
    if (id == config.id) continue;
    const Result<Address> address = parse_address(config.peers[id]);
    if (!address) return fail(address);
    Result<Unix::acceptor> acceptor = listen_privately(loop, socket_to_member(id));
    if (!acceptor) return fail(acceptor);
    const auto route = std::make_shared<Route>("etcd/" + std::to_string(id),
                                               std::make_shared<NameLookup>(*address), *keys,
                                               std::move(*acceptor), gate);
    asio::co_spawn(loop.context(), accept_loop(route), asio::detached);
  }
  return {};
}

}  // namespace tierswap
