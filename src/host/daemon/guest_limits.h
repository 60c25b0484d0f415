// Works out a starting guest's limits. It does no I/O.
//
// A guest that boots has those that its domain names, and otherwise the host's defaults. One that
// resumes, after a migration, a save or a revert, keeps those that it had, except for any that its
// domain now names differently.
//
// A guest's limits are those of all its memory. A hot-plugged DIMM has a VM of its own, and is a
// part of the RAM of the guest's next QEMU. So the limits of the parts are added up, and are
// divided again if that QEMU needs two VMs too.
#pragma once

#include <map>
#include <optional>

#include "base/result.h"
#include "format/messages.pb.h"

namespace tierswap {

// The records of one QEMU.
struct GuestParts {
  pb::GuestRecord main;
  std::map<std::string, pb::GuestRecord> dimms{};
};

// What one VM for all of them would have had. It leaves out what concerns only this host.
pb::GuestRecord joined(const GuestParts& parts);

void scale_to(uint64_t ram_bytes, pb::GuestRecord& record);

// `former` is the record of a guest that resumes.
pb::GuestRecord plan_disk(const pb::GuestStart& start,
                          const std::optional<pb::GuestRecord>& former);
// The entitlement and the quota are never left out. It fails if the domain's limits conflict.
Result<pb::GuestRecord> plan_ram(const pb::GuestStart& start,
                                 const std::optional<pb::GuestRecord>& former, uint64_t ram_bytes,
                                 double overcommit);
// In proportion to `model`, or with the host's defaults.
Result<pb::GuestRecord> plan_dimm(std::optional<pb::GuestRecord> model, uint64_t ram_bytes,
                                  double overcommit);

// Whether the limits would agree with each other, for a guest of the largest size.
Result<> check_consistent(const pb::VmLimits& limits);

// A guest that has no swap rate gets that of the VM.
void keep_rate_of(const pb::VmSpec& vm, pb::GuestRecord& guest);

// Whether the VM is large enough for the guest, and has enough quota.
bool can_hold(const pb::VmSpec& vm, const pb::GuestRecord& guest);

struct Division {
  pb::GuestRecord own;
  pb::GuestRecord dimms;
};

// For a guest that has an operator's VM, which cannot grow. Returns the limits of that VM and of a
// second one, if the guest's DIMMs should have one. `last` is of its last QEMU on this host.
std::optional<Division> divide(const pb::GuestRecord& whole, const pb::VmSpec& own,
                               const std::optional<GuestParts>& last, double overcommit);

}  // namespace tierswap
