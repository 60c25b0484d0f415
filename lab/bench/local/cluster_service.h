// A local tierswap cluster with a VM for every guest, watched and put through a scenario's faults.
#pragma once

#include "bench/admission.h"

namespace tierswap {

// Call it before starting any thread.
Result<std::unique_ptr<Service>> start_cluster_service(const ServiceContext& context,
                                                       const ClusterPlan& plan, GuestKind kind);

}  // namespace tierswap
