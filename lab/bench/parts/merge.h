// Makes one report from the records of all the parts of a run, and judges every history.
//
// The operator injected the scenario's faults, so they are assumed to have come at the times that
// it gives. Every lost page counts as a broken promise, because nothing counted the pages on a
// host's disk before it was lost.
#pragma once

#include "bench/report/report.h"

namespace tierswap {

Result<Report> merge_parts(const Scenario& scenario, const std::vector<std::string>& files);

}  // namespace tierswap
