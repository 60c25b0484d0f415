// Turns a view of the cluster into the problems and totals that an operator is shown. These are
// pure functions. docs/runbook.md has a section for each problem's code.
#pragma once

#include "admin/admin.h"

namespace tierswap {

struct Problem {
  std::string code;
  std::string node;
  std::string detail;
  std::string advice;
  bool critical = false;  // The node is down or catching up, or its guests are blocked or stalled.
};

// The critical ones come first.
std::vector<Problem> find_problems(const ClusterView& view);

bool is_healthy(const std::vector<Problem>& problems);

// The nodes that do not serve yet, or have not reached the whole pool.
std::vector<std::string> not_ready(const ClusterView& view);

struct PlacedVm {
  uint32_t host = 0;
  pb::VmStatus status;
  bool unserved = false;  // Its host does not serve, so only its spec is known.

  const std::string& name() const { return status.spec().name(); }
};

// Sorted by name.
std::vector<PlacedVm> vms_in(const ClusterView& view);

// The figures of the pool nodes that answered, added up.
pb::PoolNodeStatus pool_total(const ClusterView& view);

// The subcommand of `tierswap host` that applies a remedy.
std::string verb_for(pb::Remedy remedy);

}  // namespace tierswap
