// The HTTP API through which schedulers and operators manage a host's VMs; see docs/api.md. It
// checks and translates each request, and HostControl carries it out. It belongs to the control
// loop.
#pragma once

#include "advice/advice.h"
#include "host/daemon/host_control.h"
#include "io/linux/https_server.h"

namespace tierswap {

class HostApi {
 public:
  using PollLoads = std::function<Task<Result<HostStatuses>>()>;

  HostApi(Loop& loop, uint32_t host, HostControl& control)
      : loop_(loop), host_(host), control_(control) {}
  // Call it before the first request. The network that it needs is made after the API.
  void poll_loads_with(PollLoads poll) { poll_loads_ = std::move(poll); }

  Task<HttpAnswer> handle(HttpRequest request);

 private:
  class Arguments;

  Task<Result<api::Json>> route(std::string method, std::string path, Arguments arguments);
  Task<Result<api::Json>> show_host(Arguments arguments);
  Task<Result<api::Json>> set_host(Arguments arguments);
  Task<Result<api::Json>> give_advice(Arguments arguments);
  Task<Result<api::Json>> list_vms(Arguments arguments);
  Task<Result<api::Json>> show_vm(std::string name, Arguments arguments);
  Task<Result<api::Json>> add_vm(Arguments arguments);
  Task<Result<api::Json>> set_vm(std::string name, Arguments arguments);
  Task<Result<api::Json>> remove_vm(std::string name, Arguments arguments);
  Task<Result<api::Json>> list_guests(Arguments arguments);
  Result<api::Json> list_presets(Arguments arguments);
  Result<api::Json> show_preset(const std::string& uuid, Arguments arguments);
  Task<Result<api::Json>> put_preset(std::string uuid, Arguments arguments);
  Task<Result<api::Json>> remove_preset(std::string uuid, Arguments arguments);

  Loop& loop_;
  uint32_t host_;
  HostControl& control_;
  PollLoads poll_loads_;
  Scope requests_;
};

}  // namespace tierswap
