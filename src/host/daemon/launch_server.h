// Answers the processes of this machine that are about to start a guest; see launch/protocol.h.
// It belongs to the control loop.
#pragma once

#include "host/daemon/host_control.h"
#include "io/linux/unix_listener.h"
#include "launch/protocol.h"

namespace tierswap {

class LaunchServer {
 public:
  LaunchServer(LinuxLoop& loop, HostControl& control, std::unique_ptr<UnixListener> listener);

 private:
  Task<> serve_clients();
  Task<Result<launch::Request>> receive(const Fd& socket);
  Task<Result<launch::Vm>> answer(launch::Request request);

  LinuxLoop& loop_;
  HostControl& control_;
  std::unique_ptr<UnixListener> listener_;
  Scope tasks_;
};

}  // namespace tierswap
