// A local tierswap cluster with a VM for every guest, watched and put through a scenario's faults.
#pragma once

#include "admin/admin.h"
#include "bench/service.h"

namespace tierswap {

enum class GuestKind : uint8_t { memory, nbd };

// Call it before starting any thread.
Result<std::unique_ptr<Service>> start_cluster_service(const ServiceContext& context,
                                                       const ClusterPlan& plan, GuestKind kind);

struct Admission {
  std::vector<pb::VmSockets> sockets;  // By guest.
  Duration took{};
};

// Adds a VM for each guest.
Result<Admission> admit(Admin& admin, const std::vector<GuestSpec>& guests);
Result<std::unique_ptr<Ram>> attach_guest(GuestKind kind, const pb::VmSockets& sockets,
                                          const GuestSpec& guest, const Contents& contents,
                                          Recorder& recorder);

// The least setting under which the hosts will admit every guest, with a margin.
double overbooking_needed(const ClusterPlan& plan, const std::vector<GuestSpec>& guests);

}  // namespace tierswap
