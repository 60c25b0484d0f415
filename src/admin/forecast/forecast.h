// What a cluster of a given size should expect, worked out on paper. Sizes come from the code that
// lays data out and admits VMs; the guesses are all in forecast.cc.
#pragma once

#include "base/units.h"

namespace tierswap {

// The defaults are Kestrel's.
struct Estate {
  uint32_t hosts = 400;
  uint32_t vms = 12000;
  uint64_t vm_memory = 16 * kGiB;
  double overcommit = 1.6;
  uint64_t host_dram = 16 * kGiB;
  uint64_t host_nvm = 160 * kGiB;
  uint64_t index_memory = 0;  // As in a host's config.
  uint32_t pool_nodes = 8;
  uint64_t pool_node_nvm = 6144 * kGiB;
  double overbook = 1;

  double compression = 1.3;
  double swaps_per_second = 5000;  // In, and as many out, on each host.
  uint32_t storm_vms = 3000;
  uint64_t storm_bytes_per_minute = kGiB;  // Of each of those.
};

// In bytes, or bytes a second. A host is one with the most VMs, and the pool counts both copies.
struct Forecast {
  bool fits = false;          // Whether every VM would be admitted.
  bool overflows = false;     // Whether the pages, compressed, are more than all tiers hold.
  bool rebuilds = false;      // Whether the other nodes have room for a lost one's copies.
  double least_overbook = 0;  // With which it fits. Zero if a host cannot index its VMs.
  std::string host_refusal;   // Then, what admission would say.

  double vm_quota = 0;
  double swapped = 0;
  double host_swapped = 0;
  double host_in_dram = 0;
  double host_in_nvm = 0;
  double pool_used = 0;
  double pool_reserved = 0;
  double pool_grantable = 0;

  double pool_reads = 0;
  double pool_writes = 0;
  double storm_pool_writes = 0;

  double rebuild_seconds = 0;
  double host_disk_writes_per_day = 0;
  double pool_disk_writes_per_day = 0;

  double host_memory = 0;  // What admission charges, beside the DRAM tier.
  double pool_node_memory = 0;
};

// There are at least two pool nodes, one host and one VM.
Forecast forecast(const Estate& estate);

}  // namespace tierswap
