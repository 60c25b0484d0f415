// One process of the fleet benchmark, which runs some of its hosts on one loop.
#pragma once

#include "admin/setup/cluster_folder.h"
#include "fleet/figures.h"
#include "fleet/options.h"
#include "replay/run_clock.h"

namespace tierswap {

struct GeneratorFiles {
  ClusterFolder cluster;
  std::filesystem::path scratch;
  std::filesystem::path finishes;  // It leaves its hosts' there, as JSON. See phases.h.
};

// Starts and fills the hosts, waits for the clock's warm-up, offers their load, and checks their
// pages. Then it ends the process, with a status of 1 and a line on stderr if it has failed. Those
// numbered from `options.hosts` on are storm senders.
[[noreturn]] void run_generator(const GeneratorFiles& files, const std::vector<uint32_t>& hosts,
                                const FleetOptions& options, const RunClock& clock,
                                GeneratorFigures& figures);

}  // namespace tierswap
