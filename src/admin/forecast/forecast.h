// Estimates the space, traffic, cores and wear of a cluster, for `tierswap plan`. Sizes
// come from the code that lays data out and admits VMs. The assumptions are all at the top of
// forecast.cc.
#pragma once

#include "base/units.h"

namespace tierswap {

// The defaults describe the cloud that tierswap was designed for.
struct Deployment {
  uint32_t hosts = 400;
  uint32_t vms = 12000;
  uint64_t vm_memory = 16 * kGiB;
  double overcommit = 1.6;
  uint64_t vm_quota = 0;
  uint64_t host_dram = 16 * kGiB;
  uint64_t host_nvm = 160 * kGiB;
  uint64_t index_memory = 0;  // As in a host's config.
  uint32_t pool_nodes = 8;
  uint64_t pool_node_nvm = 6144 * kGiB;
  double overbook = 1;

  double compression = 1.3;
  double swaps_per_second = 5000;  // In, and as many out, on each host.
  uint32_t storm_vms = 3000;
  uint64_t storm_bytes_per_minute = kGiB;  // For each VM in the storm.

  bool has_pool() const { return pool_nodes > 0; }
};

// Sizes are in bytes, and rates in bytes a second. A host's figures are for the host with the most
// VMs. The pool's count both copies.
struct Forecast {
  bool fits = false;               // Whether every VM would be admitted.
  bool overflows = false;          // Whether the pages, compressed, are more than all tiers hold.
  bool rebuilds = false;           // Whether the other nodes have room for a lost one's copies.
  bool backed_after_loss = false;  // Whether they also have room for every reservation.
  double least_overbook = 0;       // The least that fits. Zero if a host refuses all the same.
  std::string host_refusal;        // In that case, the host's reason for refusing.

  double vm_swapped = 0;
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

  double pool_node_cores = 0;     // With paged RAM, at the steady load.
  uint32_t least_pool_nodes = 0;  // For that load, with its threads about half busy.
  double pool_intake = 0;         // That the nodes were measured to store, if their drives do.

  double rebuild_seconds = 0;
  double host_disk_writes_per_day = 0;
  double pool_disk_writes_per_day = 0;

  double host_memory = 0;  // What admission charges, beside the DRAM tier.
  double pool_node_memory = 0;
};

// Requires a host, a VM, and two pool nodes or more. With none, only a host's figures are valid.
Forecast forecast(const Deployment& deployment);

}  // namespace tierswap
