// The cluster's hosts as etcd last listed them, so that a migration's target can find its source
// while etcd is down. Only a VM that an operator has added can be such a target, so the list is
// renewed with each of those, and now and then. It is a file in the runtime folder, which the next
// daemon finds. It belongs to the control loop.
#pragma once

#include "host/daemon/host_control.h"

namespace tierswap {

class KnownHosts {
 public:
  KnownHosts(Loop& loop, KeyValue& etcd, const HostConfig& config, HostControl& control);

  // Asks etcd for the other hosts that have not been retired.
  Task<Result<std::vector<pb::HostRecord>>> renew();
  std::vector<pb::HostRecord> last_listed() const;  // With only their ids and addresses.

 private:
  Task<> renewal_loop();

  Loop& loop_;
  Registry registry_;
  const uint32_t host_;
  const std::filesystem::path file_;
  HostControl& control_;
  Scope tasks_;
};

}  // namespace tierswap
