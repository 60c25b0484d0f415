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
  bool keep_data = false;
  bool may_lose_pinned_stores = false;  // As in ClusterPlan.
};

// Call it before starting any thread. Broken promises are in the report; they do not fail this.
Result<Report> run_benchmark(const Scenario& scenario, const BenchOptions& options);

}  // namespace tierswap
