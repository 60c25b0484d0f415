// Serves /metrics and /health in plain HTTP, one request for each connection. The daemon's main
// loop owns it, and only that loop's thread may use it.
#pragma once

#include "base/result.h"
#include "io/linux/linux_loop.h"

namespace tierswap {

struct HealthReport {
  std::string problem;  // Why the node does not serve. Empty if it does.
  std::string metrics;  // In Prometheus's text format.
  // More of them, which only a caller on this machine gets. The port asks for no key.
  std::string private_metrics{};
};

class MetricsServer {
 public:
  using Reporter = std::function<Task<HealthReport>()>;

  // Returns null if the address is empty. `reporter` is called once for each request.
  static Result<std::unique_ptr<MetricsServer>> open(LinuxLoop& loop, const std::string& address,
                                                     Reporter reporter);
  virtual ~MetricsServer() = default;
};

}  // namespace tierswap
