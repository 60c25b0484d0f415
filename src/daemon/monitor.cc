#include "daemon/monitor.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "base/address.h"

namespace tierswap {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr size_t kMaxVisitors = 16;
constexpr Duration kVisitTime = 5s;

// Shared with the operation in flight, which may outlive the task that began it.
struct Visit {
  boost::beast::tcp_stream stream;
  boost::beast::flat_buffer buffer{};
  http::request<http::empty_body> request{};
  http::response<http::string_body> response{};
};

// Whether the operation that `begin` starts with the given handler succeeded.
Future<bool> succeeds(std::shared_ptr<Visit> visit, auto begin) {
  const Promise<bool> ended;
  begin(
      [ended, visit = std::move(visit)](error_code error, auto... /*size*/) { ended.set(!error); });
  return ended.future();
}

http::response<http::string_body> respond(const std::string& path, Checkup checkup) {
  http::response<http::string_body> response{http::status::ok, 11};
  if (path == "/metrics") {
    response.body() = std::move(checkup.metrics);
  } else if (path != "/health") {
    response = {http::status::not_found, 11, "try /metrics or /health\n"};
  } else if (checkup.trouble.empty()) {
    response.body() = "serving\n";
  } else {
    response = {http::status::service_unavailable, 11, checkup.trouble + "\n"};
  }
  response.set(http::field::content_type, "text/plain; version=0.0.4");
  response.keep_alive(false);
  response.prepare_payload();
  return response;
}

class HttpMonitor final : public Monitor {
 public:
  HttpMonitor(LinuxLoop& loop, const tcp::endpoint& endpoint, Examiner examine)
      : loop_(loop), acceptor_(loop.context(), endpoint), examine_(std::move(examine)) {
    tasks_.spawn(keep_accepting());
  }

 private:
  Task<> keep_accepting() {
    for (;;) {
      const auto visit = std::make_shared<Visit>(boost::beast::tcp_stream(loop_.context()));
      if (tasks_.size() <= kMaxVisitors && co_await succeeds(visit, [&](auto then) {
            acceptor_.async_accept(visit->stream.socket(), then);
          })) {
        tasks_.spawn(serve(visit));
      } else {
        co_await loop_.sleep(100ms);
      }
    }
  }

  Task<> serve(std::shared_ptr<Visit> visit) {
    visit->stream.expires_after(kVisitTime);
    if (!co_await succeeds(visit, [&](auto then) {
          http::async_read(visit->stream, visit->buffer, visit->request, then);
        })) {
      co_return;
    }
    Checkup checkup = co_await examine_();
    visit->response = respond(visit->request.target(), std::move(checkup));
    co_await succeeds(visit,
                      [&](auto then) { http::async_write(visit->stream, visit->response, then); });
  }

  LinuxLoop& loop_;
  tcp::acceptor acceptor_;
  Examiner examine_;
  Scope tasks_;
};

}  // namespace

Result<std::unique_ptr<Monitor>> Monitor::open(LinuxLoop& loop, const std::string& address,
                                               Examiner examine) {
  if (address.empty()) return nullptr;
  const Result<Address> parsed = parse_address(address);
  if (!parsed) return fail(parsed);
  try {
    const auto found =
        tcp::resolver(loop.context()).resolve(parsed->host, std::to_string(parsed->port));
    return std::make_unique<HttpMonitor>(loop, found.begin()->endpoint(), std::move(examine));
  } catch (const boost::system::system_error& error) {
    return fail(Code::io, "cannot serve metrics on " + address + ": " + error.code().message());
  }
}

}  // namespace tierswap
