// Serves /metrics and /health in plain HTTP, one request to a connection. It belongs to its loop.
#pragma once

#include "io/linux/linux_loop.h"

#include "base/result.h"

namespace tierswap {

struct Checkup {
  std::string trouble;  // Empty if the node serves.
  std::string metrics;  // In Prometheus's text format.
};

class Monitor {
 public:
  using Examiner = std::function<Task<Checkup>()>;

  // An empty address serves nothing.
  static Result<std::unique_ptr<Monitor>> open(LinuxLoop& loop, const std::string& address,
                                               Examiner examine);
  virtual ~Monitor() = default;
};

}  // namespace tierswap
