// The figures of a finished run of the fleet benchmark, and the two forms in which they are shown.
#pragma once

#include "fleet/figures.h"
#include "fleet/machine_meter.h"
#include "fleet/options.h"
#include "fleet/phases.h"

namespace tierswap {

struct FleetReport {
  struct Cpu {
    double cores = 0;
    double busiest_thread = 0;
  };
  struct WorkTotals {
    uint64_t offered = 0;
    uint64_t done = 0;
    uint64_t finished = 0;
    Histogram latency;
  };
  struct RequestTotals {
    uint64_t count = 0;
    uint64_t bytes = 0;
    Histogram latency;
  };

  FleetReport& operator+=(const FleetReport& other);

  const WorkTotals& of(Work kind) const { return work[std::to_underlying(kind)]; }
  double done() const;
  // Of the steady writes that need a record elsewhere, from their start to their acknowledgement.
  Histogram commits() const;
  // Whether the generators were too busy or too late for the other figures to be the pool's.
  bool is_generator_limited() const;

  FleetOptions options;
  uint64_t hosts = 0;       // That these figures cover.
  uint64_t pool_nodes = 0;  // Likewise. They ran throughout the measured time.
  uint64_t pool_written_bytes = 0;
  Cpu pool;
  Cpu etcd;
  Cpu generators;
  uint64_t checked = 0;
  uint64_t wrong = 0;
  uint64_t lost = 0;
  uint64_t refused = 0;
  std::array<WorkTotals, kWorkNames.size()> work{};
  std::map<std::string, RequestTotals> requests{};
  Histogram probes{};
  Histogram lag{};
  uint64_t uploaded_bytes = 0;
  Histogram uploads{};
  std::vector<SecondFigures> timeline{};
  std::vector<Finish> finishes{};
  std::vector<MachineShares> machines{};
};

FleetReport report_of(const GeneratorFigures& figures, uint32_t seconds);

std::string fleet_text(const FleetReport& report);
std::string fleet_json(const FleetReport& report);

}  // namespace tierswap
