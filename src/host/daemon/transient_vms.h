// The VMs that a host admits for a guest as it starts, and removes when that guest has ended. It
// belongs to the control loop.
//
// The VM of the guest web1 on host/3 is named web1@3. No operator's VM can have such a name, so the
// name alone tells a later daemon that the VM is transient. It also lets a guest that is migrating
// have a VM on each of two hosts.
#pragma once

#include <map>

#include "host/daemon/host_control.h"

namespace tierswap {

class TransientVms {
 public:
  TransientVms(Loop& loop, const HostConfig& config, HostControl& control);

  // Replaces the VM of an earlier guest of that name, unless that guest still runs.
  Task<Result<pb::VmSockets>> admit(std::string guest, uint64_t size_bytes, uint64_t quota_bytes);

 private:
  Task<> remove_abandoned();
  Task<Result<>> remove(pb::VmSpec vm);

  Loop& loop_;
  const HostConfig& config_;
  HostControl& control_;
  uint64_t admissions_ = 0;
  int admitting_ = 0;
  Signal admitted_;
  Scope tasks_;
};

}  // namespace tierswap
