#include "daemon/metrics_server.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "base/address.h"
#include "daemon/tuning.h"
#include "io/linux/listen_address.h"

namespace tierswap {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

// Shared with the operation in flight, which may outlive the task that began it.
struct Exchange {
  boost::beast::tcp_stream stream;
  boost::beast::flat_buffer buffer{tuning::kMaxMetricsRequestBytes};
  http::request<http::empty_body> request{};
  http::response<http::string_body> response{};
};

// Whether the operation that `begin` starts with the given handler succeeded.
Future<bool> succeeds(std::shared_ptr<Exchange> exchange, auto begin) {
  const Promise<bool> ended;
  begin([ended, exchange = std::move(exchange)](error_code error, auto... /*size*/) {
    ended.set(!error);
  });
  return ended.future();
}

// Linux drops a packet from elsewhere that claims a loopback address, or one of this machine's.
bool is_from_this_machine(const tcp::socket& socket) {
  namespace ip = boost::asio::ip;
  error_code no_caller;
  error_code no_own;
  const ip::address caller = socket.remote_endpoint(no_caller).address();
  const ip::address own = socket.local_endpoint(no_own).address();
  if (no_caller || no_own) return false;
  const bool is_mapped = caller.is_v6() && caller.to_v6().is_v4_mapped();
  return caller == own || caller.is_loopback() ||
         (is_mapped && ip::make_address_v4(ip::v4_mapped, caller.to_v6()).is_loopback());
}

http::response<http::string_body> respond(const std::string& path, HealthReport report) {
  http::response<http::string_body> response{http::status::ok, 11};
  if (path == "/metrics") {
    response.body() = std::move(report.metrics);
  } else if (path != "/health") {
    response = {http::status::not_found, 11, "try /metrics or /health\n"};
  } else if (report.problem.empty()) {
    response.body() = "serving\n";
  } else {
    response = {http::status::service_unavailable, 11, report.problem + "\n"};
  }
  response.set(http::field::content_type, "text/plain; version=0.0.4");
  response.keep_alive(false);
  response.prepare_payload();
  return response;
}

class BeastMetricsServer final : public MetricsServer {
 public:
  BeastMetricsServer(LinuxLoop& loop, const tcp::endpoint& endpoint, Reporter reporter)
      : loop_(loop), acceptor_(bind_to(loop.context(), endpoint)), reporter_(std::move(reporter)) {
    acceptor_.listen();
    tasks_.spawn(accept_loop());
  }

 private:
  Task<> accept_loop() {
    for (;;) {
      const auto exchange = std::make_shared<Exchange>(boost::beast::tcp_stream(loop_.context()));
      if (answers_ < tuning::kMaxMetricsAnswers &&
          co_await succeeds(
              exchange,
              [&](auto then) { acceptor_.async_accept(exchange->stream.socket(), then); })) {
        tasks_.spawn(serve(exchange));
      } else {
        co_await loop_.sleep(tuning::kMetricsAcceptRetryDelay);
      }
    }
  }

  Task<> serve(std::shared_ptr<Exchange> exchange) {
    exchange->stream.expires_after(tuning::kMetricsRequestTimeout);
    if (silent_.size() == tuning::kMaxSilentMetricsCallers) {
      silent_.front()->stream.close();
      silent_.pop_front();
    }
    silent_.push_back(exchange);
    const bool has_asked = co_await succeeds(exchange, [&](auto then) {
      http::async_read(exchange->stream, exchange->buffer, exchange->request, then);
    });
    silent_.remove(exchange);
    if (!has_asked) co_return;
    ++answers_;
    HealthReport report = co_await reporter_();
    if (is_from_this_machine(exchange->stream.socket())) report.metrics += report.private_metrics;
    exchange->response = respond(exchange->request.target(), std::move(report));
    co_await succeeds(exchange, [&](auto then) {
      http::async_write(exchange->stream, exchange->response, then);
    });
    --answers_;
  }

  LinuxLoop& loop_;
  tcp::acceptor acceptor_;
  Reporter reporter_;
  std::list<std::shared_ptr<Exchange>> silent_;  // Those that have yet to ask, the oldest first.
  size_t answers_ = 0;                           // That are being made or sent.
  Scope tasks_;
};

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::open(LinuxLoop& loop,
                                                           const std::string& address,
                                                           Reporter reporter) {
  if (address.empty()) return nullptr;
  const Result<Address> parsed = parse_address(address);
  if (!parsed) return fail(parsed);
  try {
    const auto found =
        tcp::resolver(loop.context()).resolve(parsed->host, std::to_string(parsed->port));
    return std::make_unique<BeastMetricsServer>(loop, listen_endpoint(address, *found.begin()),
                                                std::move(reporter));
  } catch (const boost::system::system_error& error) {
    return fail(Code::io, "cannot serve metrics on " + address + ": " + error.code().message());
  }
}

}  // namespace tierswap
