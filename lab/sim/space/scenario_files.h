// Writes a drawn scenario as the files that `bench` runs on real processes.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "sim/space/drawn_scenario.h"

namespace tierswap::sim {

// Makes the folder, with `scenario.toml`, a trace for each guest and a sample of pages in it.
Result<> write_scenario_files(const DrawnScenario& scenario, const std::filesystem::path& folder);

}  // namespace tierswap::sim
