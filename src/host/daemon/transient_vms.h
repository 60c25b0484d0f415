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

  enum class Arrival : uint8_t {
    start,      // It may have just ended here, as on a revert. A refusal then leaves it shut off.
    migration,  // It runs elsewhere, so a refusal costs it nothing.
    hot_plug,
  };

  struct Guest {
    std::string name;
    std::string domain;  // The same, unless the VM is for DIMMs.
    uint64_t size_bytes = 0;
    pb::VmLimits limits;
    Arrival arrival = Arrival::start;
    ClientProcess launcher;
  };

  // Replaces the VM of an earlier guest of that name, unless that guest still runs.
  Task<Result<pb::VmStatus>> admit(Guest guest);

 private:
  struct Failures {
    Time first;
    Time last;
  };

  Task<Result<pb::VmStatus>> try_admit(std::string name, Guest guest);
  Task<Result<pb::VmStatus>> add(std::string name, Guest guest);
  bool is_restart(const Guest& guest);
  bool has_started_or_failed(const pb::VmStatus& vm) const;
  Task<> remove_abandoned();
  Task<Result<>> remove(pb::VmSpec vm);

  Loop& loop_;
  const HostConfig& config_;
  HostControl& control_;
  uint64_t admissions_ = 0;
  int admitting_ = 0;
  std::map<uint64_t, Guest> guests_;          // By the VM's id. An earlier daemon's are missing.
  std::map<std::string, Failures> failures_;  // By the VM's name, and only of late.
  Signal admitted_;
  Scope tasks_;
};

}  // namespace tierswap
