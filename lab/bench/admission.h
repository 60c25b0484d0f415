// Gives each guest of a scenario a VM on a tierswap cluster, local or not, and attaches it there.
#pragma once

#include "admin/admin.h"
#include "bench/service.h"

namespace tierswap {

// A memory guest loads and stores on memory that the host pages. An NBD guest swaps to a disk.
// A KVM guest is a memory guest whose loads and stores are made by a virtual processor.
enum class GuestKind : uint8_t { memory, nbd, kvm };

// "memory", "NBD" or "KVM".
std::string_view name_of(GuestKind kind);

// Whether this process may run such guests, and if not, what to change.
Result<> probe(GuestKind kind);

struct AdmittedVms {
  std::vector<pb::VmSockets> sockets;  // By GuestSpec::index.
  Duration took{};
};

// The scenario's cluster. Unless the scenario sets `overbook`, it is the lowest ratio under which
// the hosts will admit every guest, with a margin.
ClusterPlan plan_that_admits(const Scenario& scenario, const std::vector<GuestSpec>& guests);

// Adds a VM for each guest. With capped limits, it first caps the memory of their hosts.
Result<AdmittedVms> admit(Admin& admin, const Scenario& scenario,
                          const std::vector<GuestSpec>& guests);

// Call it in the guest's own process.
Result<std::unique_ptr<Ram>> attach_guest(GuestKind kind, const pb::VmSockets& sockets,
                                          const GuestSpec& guest, const Contents& contents,
                                          Recorder& recorder);

}  // namespace tierswap
