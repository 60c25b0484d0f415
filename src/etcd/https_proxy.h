// Accepts HTTP over mutual TLS on behalf of a server that listens only on a Unix socket. Its rules
// decide, by the name in the client's certificate, what is forwarded. Only the thread of the loop
// that it was opened on may use it, and the rules are called on that thread.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <variant>

#include "etcd/tuning.h"
#include "io/linux/https_client.h"

namespace tierswap {

struct ProxyRules {
  struct Request {
    std::string caller;  // The name in its certificate.
    std::string path;
    std::string body;
  };
  // The body to post to the same path, or the proxy's own answer. No header is forwarded.
  using Decision = std::variant<std::string, HttpAnswer>;

  std::function<Decision(const Request&)> authorize{};  // Empty: what is not relayed is closed.
  std::string socket{};  // The server's. Empty if `authorize` answers every request itself.
  // Whether to relay a connection's bytes unread, whatever their protocol. `opening` is the first
  // kOpeningBytes of them, and no HTTP request is shorter than that.
  static constexpr size_t kOpeningBytes = 16;
  std::function<bool(const std::string& caller, const std::string& opening)> relays{};
  // If there is one, such a connection first waits for it, and is closed unless it agrees.
  std::function<boost::asio::awaitable<bool>(std::string caller, std::string opening)> admits{};
  // If there is one, it is given the request as the server would get it, and may fetch the server's
  // answer in the proxy's place.
  std::function<boost::asio::awaitable<std::optional<HttpAnswer>>(const Request&)> fetches{};
  // If there is one, the server's answer waits for it, and is withheld unless it agrees. It is
  // given the request as the server got it.
  std::function<boost::asio::awaitable<bool>(const Request&, const std::string& answer)> confirms{};
  // Every other caller's connections, and the size and rate of its requests, are limited.
  std::function<bool(const std::string& caller)> trusts = [](const std::string&) { return true; };
  Duration answer_timeout = tuning::kProxyIoTimeout;  // For the caller to read one.
};

class HttpsProxy {
 public:
  // `address` is "IP:port". Open connections outlive the proxy and keep a copy of the rules, so
  // whatever the rules refer to must live as long as the loop.
  static Result<std::unique_ptr<HttpsProxy>> open(LinuxLoop& loop, const std::string& address,
                                                  const TlsFiles& files, ProxyRules rules);
  virtual ~HttpsProxy() = default;

  // Closes the connections of all callers that are not trusted. Their requests get no answer.
  virtual void hang_up_on_untrusted() = 0;
};

}  // namespace tierswap
