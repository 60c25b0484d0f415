// Calls one host's API (docs/api.md). It belongs to its loop.
#pragma once

#include "api/resources.h"
#include "format/messages.pb.h"

namespace tierswap {

class HostClient {
 public:
  // Returns once the host has answered. Every call is repeated as io/patience.h says, except a
  // change that was sent and got no answer.
  static Task<Result<HostClient>> connect(LinuxLoop& loop, uint32_t host, std::string address,
                                          TlsFiles files);

  Task<Result<api::Json>> host();
  Task<Result<>> set_host(api::Json changes);
  Task<Result<api::Json>> vms();  // An array.
  Task<Result<pb::VmSockets>> add_vm(std::string name, uint64_t size_bytes, uint64_t quota_bytes);
  Task<Result<>> set_vm(pb::VmLimits limits);
  Task<Result<pb::VmRemoved>> remove_vm(pb::RemoveVm removal);
  Task<Result<api::Json>> guests();  // An array.
  Task<Result<api::Json>> preset(std::string method, std::string uuid, api::Json body);

 private:
  Task<Result<>> patch(std::string target, api::Json changes);
  Task<Result<api::Json>> call_with_ticket(std::string method, std::string target, api::Json body);
  Task<Result<api::Json>> call(std::string method, std::string target, api::Json body,
                               Duration timeout, bool needs_ticket = false);
  Task<Result<std::string>> with_ticket(std::string target);

  LinuxLoop* loop_ = nullptr;
  std::string name_;
  std::unique_ptr<HttpsClient> https_;
};

}  // namespace tierswap
