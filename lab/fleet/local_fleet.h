// `tierswap bench fleet`: real pool nodes and etcd, under the load of many emulated hosts.
#pragma once

#include "base/result.h"
#include "fleet/fleet_report.h"

namespace tierswap {

// Call it before any other thread starts, since it forks. It cleans up after itself.
Result<FleetReport> run_local_fleet(const FleetOptions& options);

}  // namespace tierswap
