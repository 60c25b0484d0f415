// What `tierswap assess` prints: for each watched guest and for them all, the stall to expect at
// each ratio of overcommit, and the highest that is safe. These are pure functions.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>

#include "assess/watch.h"

namespace tierswap {

struct Assumptions {
  double stall_target = 0.01;
  Duration read_time = 80us;
};

nlohmann::ordered_json assessment_json(std::span<const WatchedGuest> guests,
                                       const Assumptions& assumed);

// The table, the plot and the verdict, of what assessment_json() has returned.
std::string assessment_text(const nlohmann::ordered_json& assessment);

}  // namespace tierswap
