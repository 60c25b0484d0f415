// A guest's connection to whichever daemon serves its VM, kept up by a thread of its own.
#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "attach/protocol.h"

namespace tierswap {

class DaemonLink {
 public:
  struct Options {
    std::string socket;
    attach::Hello hello;
    std::vector<int> descriptors;  // They outlive the link.
    std::function<void(const Error&)> on_stop;
  };

  // Returns once admitted.
  static Result<std::unique_ptr<DaemonLink>> open(Options options);
  ~DaemonLink();

 private:
  explicit DaemonLink(Options options) : options_(std::move(options)) {}
  Result<> lock();
  Result<> dial();
  Result<> next_verdict();
  void stay_attached();
  bool closes_within(int milliseconds) const;

  Options options_;
  Fd lock_;
  Fd socket_;
  Fd closing_;  // An eventfd.
  std::thread keeper_;
};

}  // namespace tierswap
