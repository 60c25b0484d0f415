// The files in which the parts of a fleet benchmark leave their figures, and the sum of those.
#pragma once

#include "fleet/fleet_part.h"

namespace tierswap {

Result<> save_fleet_record(const FleetPart& part, const FleetReport& report);

// Every host must be in the records. A node need not, since its machine may have been stopped.
Result<FleetReport> merge_fleet_records(const std::vector<std::string>& files);

}  // namespace tierswap
