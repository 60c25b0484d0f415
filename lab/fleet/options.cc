#include "fleet/options.h"

#include "host/store/capacity.h"

namespace tierswap {
namespace {

constexpr uint32_t kHotPages = 64;
constexpr uint64_t kMinStormNvmBytes = 256 * kMiB;  // For segments of the full size.
constexpr uint64_t kPoolNodeReserveBytes = 128 * kMiB;

uint32_t pages_of_each_vm(uint64_t packed_bytes) {
  return packed_bytes / HostShape::kPackedPageBytes / HostShape::kVms;
}

}  // namespace

HostShape::HostShape(const FleetOptions& options, uint32_t host)
    : nvm_bytes(options.host_nvm),
      overbook(static_cast<double>(kPageSize) / kPackedPageBytes),
      cold{0, pages_of_each_vm(nvm_bytes * 9 / 8)},
      hot{cold.end(), options.has_swap_disks ? kHotPages : 0},
      storm{hot.end(), 0} {
  if (!options.storms(host)) return;
  nvm_bytes = std::max(nvm_bytes, kMinStormNvmBytes);
  storm.count = 2 * pages_of_each_vm(nvm_bytes * 3 / 2);
  overbook *= 1.5;
}

uint64_t pool_node_bytes(const FleetOptions& options) {
  uint64_t backing = 0;
  for (uint32_t host = 0; host < options.hosts; ++host) {
    const HostShape shape(options, host);
    const uint64_t vm_bytes = shape.vm_pages() * kPageSize;
    Footprint vms;
    for (uint32_t vm = 0; vm < HostShape::kVms; ++vm) vms += Footprint::of_vm(vm_bytes, vm_bytes);
    backing += pool_backing(vms, shape.nvm_bytes, shape.overbook);
  }
  // Two copies fill two fifths of it. In a fuller pool, hosts would keep asking for grants, and put
  // off their uploads.
  return round_up(5 * backing / options.pool_nodes, kMiB) + kPoolNodeReserveBytes;
}

}  // namespace tierswap
