// Calls one server over mutual TLS, on connections that are kept alive. It belongs to its loop.
#pragma once

#include <map>

#include "io/linux/tls_network.h"

namespace tierswap {

inline constexpr uint64_t kMaxHttpAnswerBytes = 256 * kMiB;
// The limit on a body does not cover a line that never ends, such as the heading of a chunk.
inline constexpr uint64_t kMaxUnparsedHttpBytes = 128 * kKiB;

struct HttpAnswer {
  bool sent = false;    // Whether the server may have seen the request.
  unsigned status = 0;  // 0 if there was no answer; the body then says why.
  std::string body;
};

class HttpsClient {
 public:
  // The server's certificate must be made out to the host in `address`, which is "host:port". With
  // `node`, such as "host/3", it must be that node's instead.
  static Result<std::unique_ptr<HttpsClient>> make(LinuxLoop& loop, const std::string& address,
                                                   const TlsFiles& files, std::string node = {});
  virtual ~HttpsClient() = default;

  // For a caller that always has many requests under way.
  virtual void keep_open_up_to(size_t idle_connections) = 0;

  // Of the server's certificate, as of the last request that reached it.
  virtual std::optional<std::chrono::sys_seconds> certificate_expiry() const = 0;

  virtual Future<HttpAnswer> request(const std::string& method, std::string path, std::string json,
                                     Duration timeout) = 0;
  Future<HttpAnswer> get(std::string path, Duration timeout) {
    return request("GET", std::move(path), "", timeout);
  }
  using Headers = std::map<std::string, std::string>;
  virtual Future<HttpAnswer> get_with(const Headers& headers, std::string path,
                                      Duration timeout) = 0;
  Future<HttpAnswer> post(std::string path, std::string json, Duration timeout) {
    return request("POST", std::move(path), std::move(json), timeout);
  }
  // A post whose answer may be of any size. Its body goes to `sink` piece by piece, and the timeout
  // starts again with each piece.
  using Sink = std::function<void(ByteView)>;
  virtual Future<HttpAnswer> stream(std::string path, std::string json, Duration timeout,
                                    Sink sink) = 0;
};

}  // namespace tierswap
