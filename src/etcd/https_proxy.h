// Takes HTTP over mutual TLS on behalf of a server that listens only on a Unix socket, and passes
// on what each caller's name entitles it to. It belongs to its loop.
#pragma once

#include <variant>

#include "io/linux/https_client.h"

namespace tierswap {

struct ProxyRules {
  struct Request {
    std::string caller;  // The name in its certificate.
    std::string path;
    std::string body;
  };
  // The body to post to the same path, or the gate's own answer. No header is passed on.
  using Ruling = std::variant<std::string, HttpAnswer>;

  std::function<Ruling(const Request&)> screen;
  std::string socket{};
  // Such a caller's bytes are relayed unread, whatever their protocol.
  std::function<bool(const std::string& caller)> trusts{};
};

class HttpsProxy {
 public:
  // `address` is "IP:port". Connections, and so the rules, may last as long as the loop.
  static Result<std::unique_ptr<HttpsProxy>> open(LinuxLoop& loop, const std::string& address,
                                                  const TlsFiles& files, ProxyRules rules);
  virtual ~HttpsProxy() = default;
};

}  // namespace tierswap
