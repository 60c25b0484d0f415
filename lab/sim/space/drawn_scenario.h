// A cluster and its guests, drawn from a seed, to look for workloads under which storage does
// badly. The simulator runs it as it is, and `bench` runs the files that scenario_files.h makes of
// it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sim/content_id.h"
#include "sim/space/access_pattern.h"

namespace tierswap::sim {

// Up to this fullness nothing may be refused, and no guest may wait for as long as this.
inline constexpr double kPromisedFullness = 0.85;
inline constexpr Duration kPromisedLongestWait = 1s;

// How large pages are once they have been compressed.
struct PageSizes {
  ContentId draw(Random& random) const;
  double mean_record_bytes() const;

  double incompressible_share = 1;
  uint32_t smallest = kPageSize;  // The other pages are of any size from this to `largest`.
  uint32_t largest = kPageSize;
};

struct DrawnGuest {
  uint32_t resident_pages() const { return pages * 5 / 8; }

  uint32_t host = 0;
  uint32_t pages = 0;
  AccessPattern::Kind pattern{};
  double write_share = 0;
  double touches_per_second = 0;
};

struct DrawnScenario {
  // What the caller fixes in place of a draw. Everything else stays as the seed has it.
  struct Choices {
    uint32_t scale = 1;  // Multiplies every size.
    std::optional<double> fullness;
    std::optional<AccessPattern::Kind> pattern;
    std::optional<std::string> policy;
  };

  static DrawnScenario draw(uint64_t seed, const Choices& choices);
  std::string describe() const;

  uint64_t seed = 0;
  // How full every NVM file would have to be, to hold the pages that cannot be resident, their
  // second copies in the pool and their index. 4 MiB of each file do not count.
  double fullness = 0;
  uint32_t hosts = 0;
  uint32_t pool_nodes = 0;
  uint64_t host_dram_bytes = 0;
  uint64_t host_nvm_bytes = 0;
  uint64_t pool_node_bytes = 0;
  std::string policy;
  PageSizes sizes;
  std::vector<DrawnGuest> guests;
  // If host 0 needs no pool, a tenant with this many pages may have come and gone there, before the
  // other hosts' guests start. It leaves older pages behind in the pool. Only the simulator has it.
  uint32_t former_tenant_pages = 0;
};

}  // namespace tierswap::sim
