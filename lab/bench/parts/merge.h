// Makes one report from the records of all the parts of a run, and judges every history.
//
// The operator brought the scenario's faults about, so they are taken to have come when it says.
// No lost page is excused: nobody counted what was on a host's disk before it went.
#pragma once

#include "bench/report/report.h"

namespace tierswap {

Result<Report> merge_parts(const Scenario& scenario, const std::vector<std::string>& files);

}  // namespace tierswap
