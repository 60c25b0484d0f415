// The parameters of a simulated storm. The defaults describe Kestrel (docs/performance.md).
//
// Nodes, VMs and times are as in life. Bytes are 256 times fewer: each rate of traffic, link and
// NVM is divided by that, so all are as busy as the real ones, and a segment takes as long to move
// as a full-sized one. Pages and messages cannot shrink, so they cost far more than they should.
#pragma once

#include "base/limits.h"

namespace tierswap::sim {

inline constexpr uint64_t kShrink = 256;
inline constexpr uint64_t kRecordBytes = 2 * kKiB;  // Every page compresses to this.

// In bytes a second. Assumed, not measured: see lab/sim/README.md.
struct Hardware {
  uint64_t link;
  uint64_t nvm_reads;
  uint64_t nvm_writes;
};
inline constexpr Hardware kHostHardware{3'125'000'000, 12'000'000'000, 4'000'000'000};
inline constexpr Hardware kPoolHardware{25'000'000'000, 72'000'000'000, 24'000'000'000};

// What happens to the pool halfway through the storm.
enum class Event : uint8_t { none, power_loss, crash, add, drain };

struct Shape {
  uint32_t hosts = 400;
  uint32_t vms_per_host = 30;
  uint32_t pool_nodes = 8;
  uint32_t storm_hosts = 100;
  uint32_t storm_vms = 3000;
  uint32_t storm_seconds = 6;
  double intensity = 1;    // Times the usual storm's rate.
  double pool_size = 1.6;  // Times what the guests will send there.
  Event event = Event::power_loss;
  uint64_t seed = 1;

  // Local NVM lasts seconds instead of minutes, so it hides much less of the pool's delays.
  static constexpr uint64_t kHostNvmBytes = 4 * kMiB;
  static constexpr uint64_t kHostDramBytes = kHostNvmBytes / 10;
  static constexpr double kOverbook = 4;  // So that most of the storm needs new grants.

  // A VM swaps out 1 GiB a minute in a storm. A host has 5,000 swap-ins a second, and as many
  // swap-outs, at all times.
  double storm_pages_per_second() const { return intensity * kGiB / 60 / kShrink / kRecordBytes; }
  double steady_pages_per_second() const {
    return 5000.0 * kPageSize / kShrink / kRecordBytes / vms_per_host;
  }
  // Enough to overflow local NVM before the storm.
  uint32_t old_pages() const { return kHostNvmBytes * 9 / 10 / kRecordBytes / vms_per_host; }

  uint64_t pool_node_bytes() const {
    const double storm = storm_vms * storm_pages_per_second() * storm_seconds * kRecordBytes;
    const double overflow = 0.3 * kHostNvmBytes * hosts;
    return round_up(2 * pool_size * (storm + overflow) / pool_nodes, kMiB);
  }
};

}  // namespace tierswap::sim
