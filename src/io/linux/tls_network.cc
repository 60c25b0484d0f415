#include "io/linux/tls_network.h"

#include <linux/pkt_sched.h>
#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <map>

#include "base/address.h"
#include "io/linux/blocking_tls_connection.h"
#include "io/linux/io_threads.h"
#include "io/linux/listen_address.h"
#include "io/linux/listening_socket.h"
#include "io/linux/tls_connection.h"
#include "io/linux/tls_context.h"
#include "io/linux/tls_handshake.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using Connected = Result<std::unique_ptr<Connection>>;

Result<Fd> listen_on(const Tcp::endpoint& endpoint, const std::string& address) {
  Fd socket(::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (socket) avoid_bbr(socket.get());
  const int on = 1;
  const int off = 0;
  if (socket && endpoint.address().is_v6())
    ::setsockopt(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, &off, sizeof off);
  if (!socket || ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0 ||
      ::bind(socket.get(), endpoint.data(), endpoint.size()) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    return fail_errno("cannot listen on " + address);
  }
  return socket;
}

// A caller asks for bulk service by this server name. A node that does not know it ignores it.
constexpr const char* kBulkServerName = "bulk";

bool is_bulk(const SSL* session) {
  const char* name = SSL_get_servername(session, TLSEXT_NAMETYPE_host_name);
  return name != nullptr && std::string_view(name) == kBulkServerName;
}

// The kernel's queues then send its packets before those of bulk connections.
void prioritize(TlsStream& stream) {
  const int priority = TC_PRIO_INTERACTIVE;
  ::setsockopt(stream.socket().native_handle(), SOL_SOCKET, SO_PRIORITY, &priority,
               sizeof priority);
}

struct Threads {
  IoThreads bulk;
  std::optional<IoThreads> urgent;  // Only for the connections that are accepted.
};

Connected node_connection(Result<TlsStream> stream, std::shared_ptr<TlsKeys> keys,
                          Threads& threads) {
  if (!stream) return fail(stream);
  if (const Result<> shared = check_protocol(stream->session()); !shared) return fail(shared);
  if (!is_bulk(stream->session())) {
    prioritize(*stream);
    if (threads.urgent && !threads.urgent->empty())
      return threads.urgent->adopt(std::move(*stream), *keys);
  } else if (!threads.bulk.empty()) {
    return threads.bulk.adopt(std::move(*stream), *keys);
  }
  return make_tls_connection(std::move(*stream), Framing::messages, std::move(keys));
}

class TlsListener final : public Listener {
 public:
  TlsListener(LinuxLoop& loop, std::shared_ptr<TlsKeys> keys, Threads threads, Fd socket,
              Tcp protocol, Network::Acceptor acceptor, Network::Acceptor accept_http)
      : loop_(loop),
        keys_(std::move(keys)),
        threads_(std::move(threads)),
        protocol_(protocol),
        acceptor_(std::make_shared<Network::Acceptor>(std::move(acceptor))),
        accept_http_(std::move(accept_http)),
        socket_(loop, std::move(socket)) {
    scope_.spawn(accept_all());
  }

  ~TlsListener() override {
    for (const auto& [id, handshake] : handshakes_) handshake->give_up("no longer listening");
  }

 private:
  Task<> accept_all() {
    for (uint64_t id = 0;; ++id) {
      Fd caller = co_await socket_.accept();
      if (handshakes_.size() == tuning::kMaxPendingHandshakes) {
        handshakes_.extract(handshakes_.begin()).mapped()->give_up("too many callers at once");
      }
      Result<Tcp::socket> socket = adopt_socket(loop_.context(), protocol_, std::move(caller));
      if (!socket) {
        log_refusal(socket.error());
        continue;
      }
      TlsStream stream(std::move(*socket), keys_->context().native_handle());
      const auto handshake = std::make_shared<TlsHandshake>(
          std::move(stream),
          [this, id, weak = std::weak_ptr(acceptor_)](Result<TlsStream> secured) {
            const auto acceptor = weak.lock();
            if (!acceptor) return;
            handshakes_.erase(id);
            hand_over(std::move(secured), *acceptor);
          });
      handshakes_.emplace(id, handshake);
      handshake->accept();
    }
  }

  // Many HTTP clients name no protocol at all.
  void hand_over(Result<TlsStream> stream, const Network::Acceptor& accept_node) {
    const bool is_http = stream && accept_http_ && !check_protocol(stream->session());
    Connected connected = is_http ? make_tls_connection(std::move(*stream), Framing::none, keys_)
                                  : node_connection(std::move(stream), keys_, threads_);
    if (!connected) return log_refusal(connected.error());
    (is_http ? accept_http_ : accept_node)(std::move(*connected));
  }

  void log_refusal(const Error& error) {
    if (loop_.now() < next_log_time_) return;
    next_log_time_ = loop_.now() + tuning::kRefusedClientLogInterval;
    spdlog::warn("turned a caller away: {}", error.message);
  }

  LinuxLoop& loop_;
  std::shared_ptr<TlsKeys> keys_;
  Threads threads_;
  Tcp protocol_;
  std::shared_ptr<Network::Acceptor>
      acceptor_;  // Its expiry tells a handshake that the listener is gone.
  Network::Acceptor accept_http_;
  ListeningSocket socket_;
  std::map<uint64_t, std::shared_ptr<TlsHandshake>> handshakes_;
  Time next_log_time_;
  Scope scope_;
};

class TlsNetwork final : public Network {
 public:
  TlsNetwork(LinuxLoop& loop, std::shared_ptr<TlsKeys> keys, Threads threads, Acceptor accept_http)
      : loop_(loop),
        keys_(std::move(keys)),
        threads_(std::move(threads)),
        accept_http_(std::move(accept_http)) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address, Acceptor acceptor) override {
    const Result<Address> parts = parse_address(address);
    if (!parts) return fail(parts);
    boost::system::error_code error;
    const auto found =
        Tcp::resolver(loop_.context())
            .resolve(parts->host, std::to_string(parts->port), Tcp::resolver::passive, error);
    if (error) return fail(Code::invalid, "cannot listen on " + address + ": " + error.message());
    const Tcp::endpoint endpoint = listen_endpoint(address, *found.begin());
    Result<Fd> socket = listen_on(endpoint, address);
    if (!socket) return fail(socket);
    return std::make_unique<TlsListener>(loop_, keys_, threads_, std::move(*socket),
                                         endpoint.protocol(), std::move(acceptor), accept_http_);
  }

  Future<Connected> connect(const std::string& address, Traffic traffic) override {
    const Promise<Connected> promise;
    auto answer = [promise, keys = keys_,
                   threads = Threads{threads_.bulk}](Result<TlsStream> stream) mutable {
      promise.set(node_connection(std::move(stream), keys, threads));
    };
    dial(address, traffic, std::move(answer));
    return promise.future();
  }

  Task<Result<std::unique_ptr<BlockingConnection>>> connect_blocking(std::string address) override {
    const Promise<Result<TlsStream>> dialled;
    dial(address, Traffic::urgent,
         [dialled](Result<TlsStream> stream) { dialled.set(std::move(stream)); });
    Result<TlsStream> stream = co_await dialled.future();
    if (!stream) co_return fail(stream);
    if (const Result<> shared = check_protocol(stream->session()); !shared) co_return fail(shared);
    Result<std::string> peer = certified_peer(stream->session(), *keys_);
    if (!peer) co_return fail(peer);
    prioritize(*stream);
    co_return make_blocking_tls_connection(std::move(*stream), std::move(*peer));
  }

 private:
  void dial(const std::string& address, Traffic traffic, TlsHandshake::Answer answer) {
    const Result<Address> parts = parse_address(address);
    if (!parts) return answer(fail(parts));
    const bool gets_thread = traffic == Traffic::bulk && !threads_.bulk.empty();
    TlsStream stream(Tcp::socket(loop_.context()), keys_->context().native_handle(),
                     gets_thread ? TlsStream::kBulkBatchBytes : TlsStream::kBatchBytes);
    if (traffic == Traffic::bulk) SSL_set_tlsext_host_name(stream.session(), kBulkServerName);
    std::make_shared<TlsHandshake>(std::move(stream), std::move(answer))->dial(*parts);
  }

  LinuxLoop& loop_;
  std::shared_ptr<TlsKeys> keys_;
  Threads threads_;
  Acceptor accept_http_;
};

}  // namespace

Result<std::unique_ptr<Network>> make_tls_network(LinuxLoop& loop, const TlsFiles& files,
                                                  TlsNetworkOptions options) {
  auto keys =
      TlsKeys::load(files, [serves_http = bool(options.accept_http)](const TlsFiles& changed) {
        Result<asio::ssl::context> context = make_tls_context(changed);
        if (context && serves_http) allow_http(context->native_handle());
        return context;
      });
  if (!keys) return fail(keys);
  const size_t urgent_count = (std::max<size_t>(options.io_threads, 1) - 1) / 2;
  auto bulk = IoThreads::start(loop, files, Traffic::bulk, options.io_threads - urgent_count);
  if (!bulk) return fail(bulk);
  auto urgent = IoThreads::start(loop, files, Traffic::urgent, urgent_count);
  if (!urgent) return fail(urgent);
  return std::make_unique<TlsNetwork>(loop, std::move(*keys), Threads{*bulk, *urgent},
                                      std::move(options.accept_http));
}

}  // namespace tierswap
