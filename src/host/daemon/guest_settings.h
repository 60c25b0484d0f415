// Gives each starting guest its limits. It belongs to the control loop.
//
// A guest that boots has those that its domain names, and otherwise the host's defaults. One that
// resumes, after a migration, a save or a revert, keeps those that it had, except for any that its
// domain now names differently.
#pragma once

#include "host/daemon/guest_records.h"
#include "host/daemon/host_control.h"

namespace tierswap {

// For memory that is plugged in. After a migration, that is a part of the guest's RAM.
void scale_to(uint64_t ram_bytes, pb::GuestRecord& record);

// `former` is the record of a guest that resumes.
pb::VmLimits limits_for_disk(const pb::GuestStart& start,
                             const std::optional<pb::GuestRecord>& former);
// The entitlement and the quota are never left out. It fails if the domain's limits conflict.
Result<pb::VmLimits> limits_for_ram(const pb::GuestStart& start,
                                    const std::optional<pb::GuestRecord>& former,
                                    uint64_t ram_bytes, double overcommit);

// A pager takes limits only once its guest has attached, so this hands them over then.
class GuestSettings {
 public:
  GuestSettings(Loop& loop, const HostConfig& config, HostControl& control);

  // The record of this guest's last QEMU on this host.
  std::optional<pb::GuestRecord> recall(const std::string& guest, const std::string& uuid) const;
  // For a guest that is about to start. Its quota and its entitlement are left to the caller.
  Task<Result<>> apply(pb::VmSpec vm, pb::GuestStart start, pb::VmLimits limits,
                       uint64_t ram_bytes = 0);

 private:
  Task<> apply_loop();
  Task<bool> try_apply(pb::VmStatus vm);

  Loop& loop_;
  GuestRecords records_;
  HostControl& control_;
  bool may_have_pending_ = true;
  Signal started_;
  Scope tasks_;
};

}  // namespace tierswap
