#include "admin/forecast/forecast.h"

#include <cmath>

#include "format/segment.h"
#include "host/mover/tuning.h"
#include "host/store/capacity.h"
#include "host/store/local_log.h"
#include "pool/owners/grants.h"
#include "pool/repair/copier.h"

namespace tierswap {
namespace {

// These four are from `sim space`, with uniform overwrites, which are the worst case.
constexpr double kMinOccupancy = 0.8;           // Of local NVM, while pages leave for a roomy pool.
constexpr double kMaxOccupancy = 0.92;          // When the pool is full.
constexpr double kLocalWritesPerSwapOut = 1.3;  // With the journal, and rounding to sectors.
constexpr double kPoolWritesPerDemotion = 2.6;  // Likewise, for two copies.
constexpr double kPoolMemoryPerSegment = 400;   // Measured by `sim storm`.
// A pool node's costs, from `bench fleet` and `bench intake` (journal/460, 484 and 2722). They come
// within a fifth of what each of eight nodes took for 400 hosts on separate machines
// (journal/2993).
constexpr double kCoreSecondsPerPoolRead = 52e-6;
constexpr double kCoreSecondsPerStoredByte = 2.0e-9;
constexpr double kPoolCoresPerHost = 0.02;  // For its catalogs, grants and counters.
constexpr double kMaxHostsPerPoolNode = 50;
constexpr double kMaxReadsPerPoolNode = 2 / kCoreSecondsPerPoolRead;  // Half of four threads.
// Bytes a second that a node was measured to store (journal/2722), and to copy for repair, whatever
// its pace allows (journal/2751).
constexpr double kPoolNodeIntake = 0.75e9;
constexpr uint64_t kPoolNodeRepairRate = 310 * kMiB;
constexpr double kSecondsPerDay = 86400;

double real(uint64_t number) { return static_cast<double>(number); }

double stored_bytes_per_page(const Deployment& deployment) {
  return record_bytes(static_cast<uint32_t>(kPageSize / deployment.compression));
}

// For the host with the most VMs.
Footprint host_footprint(const Deployment& deployment, const Forecast& it) {
  const auto vm = Footprint::of_vm(deployment.vm_memory, static_cast<uint64_t>(it.vm_quota));
  Footprint host;
  for (uint64_t i = divide_up(deployment.vms, deployment.hosts); i > 0; --i) host += vm;
  return host;
}

void add_admission(const Deployment& deployment, Forecast& it) {
  const Footprint host = host_footprint(deployment, it);
  const auto reservation = [&](double overbook) {
    return 2 * real(pool_backing(host, deployment.host_nvm, overbook)) * deployment.hosts;
  };
  const auto fits_with = [&](double overbook) {
    return reservation(overbook) <= it.pool_grantable;
  };
  it.pool_grantable = real(grantable_part(deployment.pool_node_nvm)) * deployment.pool_nodes;
  it.pool_reserved = reservation(deployment.overbook);
  it.backed_after_loss =
      deployment.pool_nodes > 2 &&
      it.pool_reserved <= it.pool_grantable * (deployment.pool_nodes - 1) / deployment.pool_nodes;
  it.host_memory = real(host.memory_bytes);
  if (const auto indexed = check_index_fits(host, deployment.host_nvm, deployment.index_memory);
      !indexed) {
    it.host_refusal = indexed.error().message;
    return;
  }
  it.fits = fits_with(deployment.overbook);
  uint64_t percent = 100;
  while (!fits_with(real(percent) / 100)) percent += percent / 100;
  it.least_overbook = real(percent) / 100;
}

// The demoter keeps more on local NVM as the pool fills, and the two settle where they agree.
double local_occupancy(double stored, double host_nvm, double pool_share) {
  for (double occupancy = kMinOccupancy; occupancy < kMaxOccupancy; occupancy += 0.001) {
    const double pool_free_share = 1 - (stored - occupancy * host_nvm) / pool_share;
    const double roominess = std::min(pool_free_share / tuning::kRoomyPoolFreeShare, 1.0);
    if (occupancy >= std::lerp(kMaxOccupancy, kMinOccupancy, roominess)) return occupancy;
  }
  return kMaxOccupancy;
}

// Pool pages are taken to be as hot as any, which overstates the traffic.
void add_placement(const Deployment& deployment, Forecast& it) {
  const double record = stored_bytes_per_page(deployment);
  const double growth = (record + sizeof(SlotSummary)) / record;
  const double stored = it.host_swapped / kPageSize * record;
  it.host_in_dram = std::min(stored, real(deployment.host_dram));
  const double pool_share = it.pool_grantable / 2 / growth / deployment.hosts;
  const double nvm = real(deployment.host_nvm);
  it.host_in_nvm =
      std::clamp(local_occupancy(stored, nvm, pool_share) * nvm, stored - pool_share, stored);
  it.overflows = it.host_in_nvm > kMaxOccupancy * nvm;
  it.pool_used = 2 * growth * (stored - it.host_in_nvm) * deployment.hosts;

  const double flow = deployment.swaps_per_second * record;
  it.pool_reads = stored > 0 ? flow * (1 - it.host_in_nvm / stored) * deployment.hosts : 0;
  it.pool_writes = kPoolWritesPerDemotion * growth * it.pool_reads;
  it.storm_pool_writes = 2 * growth * record * std::min(deployment.storm_vms, deployment.vms) *
                         real(deployment.storm_bytes_per_minute) / kPageSize / 60;
  it.host_disk_writes_per_day =
      flow * kLocalWritesPerSwapOut * kSecondsPerDay / real(deployment.host_nvm);
  it.pool_disk_writes_per_day =
      it.pool_writes * kSecondsPerDay / real(deployment.pool_node_nvm) / deployment.pool_nodes;
}

void add_rebuild(const Deployment& deployment, Forecast& it) {
  const double survivors = deployment.pool_nodes - 1;
  it.rebuilds =
      survivors >= 2 && it.pool_used <= it.pool_grantable * survivors / deployment.pool_nodes;
  const uint64_t rate =
      std::min(copy_bytes_per_second(deployment.pool_node_nvm), kPoolNodeRepairRate);
  it.rebuild_seconds =
      seconds(tuning::kRepairAfter) + it.pool_used / deployment.pool_nodes / survivors / real(rate);
}

void add_pool_load(const Deployment& deployment, Forecast& it) {
  const double reads = it.pool_reads / stored_bytes_per_page(deployment);
  const double hosts = reads > 0 ? std::min(deployment.hosts, deployment.vms) : 0;
  it.pool_node_cores = (reads * kCoreSecondsPerPoolRead + hosts * kPoolCoresPerHost +
                        it.pool_writes * kCoreSecondsPerStoredByte) /
                       deployment.pool_nodes;
  it.least_pool_nodes = static_cast<uint32_t>(
      std::ceil(std::max({2.0, hosts / kMaxHostsPerPoolNode, reads / kMaxReadsPerPoolNode})));
  it.pool_intake = kPoolNodeIntake * deployment.pool_nodes;
}

// A segment is about as large as an extent.
void add_pool_memory(const Deployment& deployment, Forecast& it) {
  const double segments = 1 / real(host_extent_bytes(deployment.host_nvm));
  const double blocks = 1 / real(pool_extent_bytes(deployment.pool_node_nvm));
  const double catalog_bits = 1 / stored_bytes_per_page(deployment);
  it.pool_node_memory =
      it.pool_used / deployment.pool_nodes *
      (segments * kPoolMemoryPerSegment + blocks * sizeof(StoredSegment::Block) + catalog_bits / 8);
}

}  // namespace

Forecast forecast(const Deployment& deployment) {
  const double host_vms = real(divide_up(deployment.vms, deployment.hosts));
  Forecast it;
  it.vm_swapped = std::round(real(deployment.vm_memory) * (1 - 1 / deployment.overcommit));
  it.vm_quota = real(deployment.vm_quota);
  it.swapped = it.vm_swapped * deployment.vms;
  it.host_swapped = it.vm_swapped * host_vms;
  add_admission(deployment, it);
  add_placement(deployment, it);
  if (deployment.pool_nodes == 0) return it;
  add_rebuild(deployment, it);
  add_pool_load(deployment, it);
  add_pool_memory(deployment, it);
  return it;
}

}  // namespace tierswap
