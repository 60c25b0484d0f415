// Runs one scenario from start to clean-up, on a local cluster or on a peer.
#pragma once

#include "bench/local/cluster_service.h"
#include "bench/report/report.h"

namespace tierswap {

struct BenchOptions {
  std::optional<GuestKind> guests;  // Unless told, memory guests where userfaultfd is allowed.
  std::string peer;                 // Empty for tierswap itself.
  std::filesystem::path directory;  // Where to make the data's folder; may be empty.
  DriveOptions drives;
  // A pause after the warm-up, in which a virtual disk recovers from being filled. It is zero
  // because the hosts use it too, to make room. See journal/4000.
  uint32_t rest_seconds = 0;
  bool keep_data = false;
  bool may_lose_pinned_stores = false;  // As in ClusterPlan.
};

// Call it before starting any thread. Broken promises are in the report; they do not fail this.
Result<Report> run_benchmark(const Scenario& scenario, const BenchOptions& options);

}  // namespace tierswap
