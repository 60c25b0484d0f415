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

// Any doubt counts as a guest. It is true already of a QEMU that has yet to connect.
bool may_have_guest(const pb::VmStatus& vm);

class TransientVms {
 public:
  TransientVms(Loop& loop, const HostConfig& config, HostControl& control);

  struct Guest {
    std::string name;
    uint64_t size_bytes = 0;
    uint64_t quota_bytes = 0;
    bool runs_elsewhere = false;  // So a refusal costs it nothing.
    ClientProcess launcher;
  };

  std::string name_for(const std::string& guest) const;
  // Replaces the VM of an earlier guest of that name, unless that guest still runs.
  Task<Result<pb::VmSockets>> admit(Guest guest);

 private:
  struct Failures {
    Time first;
    Time last;
  };

  Task<Result<pb::VmSockets>> try_admit(std::string name, Guest guest);
  bool is_restart(const std::string& vm, const Guest& guest);
  Task<> remove_abandoned();
  Task<Result<>> remove(pb::VmSpec vm);

  Loop& loop_;
  const HostConfig& config_;
  HostControl& control_;
  uint64_t admissions_ = 0;
  int admitting_ = 0;
  std::map<uint64_t, ClientProcess> launchers_;  // By the VM's id.
  // These two are by the VM's name, and only of late.
  std::map<std::string, Time> removals_;
  std::map<std::string, Failures> failures_;
  Signal admitted_;
  Scope tasks_;
};

}  // namespace tierswap
