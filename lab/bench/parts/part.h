// One machine's part in a run that spans machines, on a cluster that somebody else has started.
// Parts never talk to each other: they share a scenario and a start time, and each leaves a record.
#pragma once

#include "bench/admission.h"

namespace tierswap {

// The part that has no guests, and watches the pool nodes and etcd.
inline const std::string kPoolPart = "pool";

struct PartOptions {
  std::string name;  // "host/N", run on that host's machine, or kPoolPart, run anywhere.
  std::filesystem::path cluster;
  uint64_t start_at = 0;      // Unix time.
  std::filesystem::path cue;  // May be empty; see start_time.h.
  std::filesystem::path record;
  // Where the guests' histories are kept as they are made; may be empty. A part that finds there
  // those of guests that died with their machine does not run again. It reads back their disks.
  std::filesystem::path history_folder;
};

// Call it before starting any thread. Wrong pages do not fail this; merging finds them.
Result<> run_part(const Scenario& scenario, const PartOptions& options, GuestKind kind);

}  // namespace tierswap
