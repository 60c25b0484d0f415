#include "admin/forecast/forecast.h"

#include <cmath>

#include "format/segment.h"
#include "host/store/backing.h"
#include "host/store/local_log.h"
#include "pool/manager/copier.h"

namespace tierswap {
namespace {

constexpr double kUsualOccupancy = 0.75;       // Of local NVM, once pages are leaving it.
constexpr double kMostOccupancy = 0.9;         // When the pool is full.
constexpr double kPoolWritesPerDemotion = 4;   // Two copies, and a compaction of each.
constexpr double kPoolMemoryPerSegment = 400;  // Measured by `sim storm`.
constexpr double kSecondsPerDay = 86400;

double real(uint64_t number) { return static_cast<double>(number); }

double stored_bytes_per_page(const Estate& estate) {
  return record_bytes(static_cast<uint32_t>(kPageSize / estate.compression));
}

// Under overwrites spread evenly, which is the worst case. In simulation it was 5.6 at 86%.
double cleaning_factor(double occupancy) {
  return std::max(1.0, 0.8 / (1 - std::min(occupancy, kMostOccupancy)));
}

// Of a host with the most VMs.
Footprint host_footprint(const Estate& estate, const Forecast& it) {
  const auto vm = Footprint::of_vm(estate.vm_memory, static_cast<uint64_t>(it.vm_quota));
  Footprint host;
  for (uint64_t i = divide_up(estate.vms, estate.hosts); i > 0; --i) host += vm;
  return host;
}

void add_admission(const Estate& estate, Forecast& it) {
  const Footprint host = host_footprint(estate, it);
  const auto reservation = [&](double overbook) {
    return 2 * real(pool_backing(host, estate.host_nvm, overbook)) * estate.hosts;
  };
  const auto fits_with = [&](double overbook) {
    return reservation(overbook) <= it.pool_grantable;
  };
  it.pool_grantable = real(grantable_part(estate.pool_node_nvm)) * estate.pool_nodes;
  it.pool_reserved = reservation(estate.overbook);
  it.host_memory = real(host.memory_bytes);
  if (const auto indexed = check_index_fits(host, estate.host_nvm, estate.index_memory); !indexed) {
    it.host_refusal = indexed.error().message;
    return;
  }
  it.fits = fits_with(estate.overbook);
  uint64_t percent = 100;
  while (!fits_with(real(percent) / 100)) percent += percent / 100;
  it.least_overbook = real(percent) / 100;
}

// Pool pages are taken to be as hot as any, which overstates the traffic.
void add_placement(const Estate& estate, Forecast& it) {
  const double record = stored_bytes_per_page(estate);
  const double growth = (record + sizeof(SlotSummary)) / record;
  const double stored = it.host_swapped / kPageSize * record;
  it.host_in_dram = std::min(stored, real(estate.host_dram));
  const double pool_share = it.pool_grantable / 2 / growth / estate.hosts;
  it.host_in_nvm = std::clamp(kUsualOccupancy * real(estate.host_nvm), stored - pool_share, stored);
  it.overflows = it.host_in_nvm > kMostOccupancy * real(estate.host_nvm);
  it.pool_used = 2 * growth * (stored - it.host_in_nvm) * estate.hosts;

  const double flow = estate.swaps_per_second * record;
  it.pool_reads = stored > 0 ? flow * (1 - it.host_in_nvm / stored) * estate.hosts : 0;
  it.pool_writes = kPoolWritesPerDemotion * growth * it.pool_reads;
  it.storm_pool_writes = 2 * growth * record * std::min(estate.storm_vms, estate.vms) *
                         real(estate.storm_bytes_per_minute) / kPageSize / 60;
  it.host_disk_writes_per_day = flow * cleaning_factor(it.host_in_nvm / real(estate.host_nvm)) *
                                kSecondsPerDay / real(estate.host_nvm);
  it.pool_disk_writes_per_day =
      it.pool_writes * kSecondsPerDay / real(estate.pool_node_nvm) / estate.pool_nodes;
}

void add_rebuild(const Estate& estate, Forecast& it) {
  const double survivors = estate.pool_nodes - 1;
  it.rebuilds = survivors >= 2 && it.pool_used <= it.pool_grantable * survivors / estate.pool_nodes;
  it.rebuild_seconds = seconds(PoolNodeOptions().repair_after) +
                       it.pool_used / estate.pool_nodes / survivors /
                           real(copy_bytes_per_second(estate.pool_node_nvm));
}

// A segment is about half of the extent that it came from.
void add_pool_memory(const Estate& estate, Forecast& it) {
  const double segments = 2 / real(host_extent_bytes(estate.host_nvm));
  const double blocks = 1 / real(pool_extent_bytes(estate.pool_node_nvm));
  const double catalog_bits = 1 / stored_bytes_per_page(estate);
  it.pool_node_memory =
      it.pool_used / estate.pool_nodes *
      (segments * kPoolMemoryPerSegment + blocks * sizeof(StoredSegment::Block) + catalog_bits / 8);
}

}  // namespace

Forecast forecast(const Estate& estate) {
  const double host_vms = real(divide_up(estate.vms, estate.hosts));
  Forecast it;
  it.vm_quota = std::round(real(estate.vm_memory) * (1 - 1 / estate.overcommit));
  it.swapped = it.vm_quota * estate.vms;
  it.host_swapped = it.vm_quota * host_vms;
  add_admission(estate, it);
  add_placement(estate, it);
  add_rebuild(estate, it);
  add_pool_memory(estate, it);
  return it;
}

}  // namespace tierswap
