// A local tierswap cluster with a VM for every guest, watched and put through a scenario's faults.
#pragma once

#include "bench/admission.h"

namespace tierswap {

struct DriveOptions {
  bool is_steady = false;  // See SteadyDrives.
  uint64_t pool_rate = 0;  // See SteadyDrives::limit_pool(). It holds while measuring, unless zero.
};

// Call it before starting any thread.
Result<std::unique_ptr<Service>> start_cluster_service(const ServiceContext& context,
                                                       const ClusterPlan& plan, GuestKind kind,
                                                       DriveOptions drives);

}  // namespace tierswap
