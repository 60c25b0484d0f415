// Puts a starting guest's limits in place before its launcher gets an answer, so that the guest
// runs with them from its first instant, or does not start. None of that needs etcd. It belongs to
// the control loop.
#pragma once

#include "host/daemon/guest_limits.h"
#include "host/daemon/guest_records.h"
#include "host/daemon/host_control.h"

namespace tierswap {

// Adds the records of as many of the guest's DIMMs as a RAM of this size has room for.
GuestParts with_dimms(const GuestRecords& records, pb::GuestRecord main, uint64_t ram_bytes);

class GuestSettings {
 public:
  GuestSettings(Loop& loop, const HostConfig& config, HostControl& control);

  // The records of this guest's last QEMU on this host. `own` is its operator's VM, or empty.
  std::optional<GuestParts> recall(const std::string& guest, const pb::GuestStart& start,
                                   const pb::VmSpec& own, uint64_t ram_bytes) const;
  // Sets the VM's swap rate, and makes this its guest's record. The quota is left to the caller.
  // For RAM, it leaves `terms` with those limits for the VM's memory socket.
  Task<Result<>> apply(pb::VmStatus vm, pb::GuestRecord record, pb::GuestTerms terms = {});
  Result<> note_dimm(const std::string& guest, const pb::VmSpec& dimm) const;

 private:
  Task<> sweep_loop();

  Loop& loop_;
  GuestRecords records_;
  HostControl& control_;
  Scope tasks_;
};

}  // namespace tierswap
