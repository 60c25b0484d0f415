// Judges policies on a scenario's memory guests in seconds, on a model, beside the offline optimum.
// It counts faults and bytes. It gives no stall, since queues, syncs and failures are not modelled.
#pragma once

#include <string>

#include "bench/scenario.h"
#include "model/model_guest.h"
#include "model/model_host.h"

namespace tierswap {

// Belady's rule in each guest and in each tier, with no prefetching.
inline constexpr std::string_view kOptimum = "optimum";

struct Evaluation {
  std::string policy;
  Score total;
  std::vector<Score> groups;
};

Result<std::vector<Evaluation>> evaluate(const Scenario& scenario,
                                         const std::vector<std::string>& policies,
                                         Tracking tracking);

std::string describe(const Scenario& scenario, const std::vector<Evaluation>& evaluations);

}  // namespace tierswap
