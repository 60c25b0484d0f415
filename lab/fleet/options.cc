#include "fleet/options.h"

#include "base/size.h"
#include "host/store/capacity.h"

namespace tierswap {
namespace {

constexpr uint32_t kHotPagesOfHost = 1920;
constexpr uint64_t kMinHostNvmBytes = 16 * kMiB;  // For a second's work in the pool, and more.
constexpr uint64_t kPoolNodeReserveBytes = 128 * kMiB;
constexpr uint64_t kBytesKeptBySender = 16 * kMiB;  // Stored, or on their way.

uint32_t pages_of_each_vm(uint64_t packed_bytes, uint32_t vms) {
  return packed_bytes / HostShape::kPackedPageBytes / vms;
}

uint64_t pool_node_bytes(const FleetOptions& options) {
  if (options.pool_node_nvm > 0) return options.pool_node_nvm;
  uint64_t backing = options.senders * kBytesKeptBySender;
  for (uint32_t host = 0; host < options.hosts; ++host) {
    const HostShape shape(options, host);
    const uint64_t vm_bytes = shape.vm_pages() * kPageSize;
    Footprint vms;
    for (uint32_t vm = 0; vm < shape.vms; ++vm) vms += Footprint::of_vm(vm_bytes, vm_bytes);
    backing += pool_backing(vms, shape.nvm_bytes, shape.overbook);
  }
  // Two copies fill two fifths of it. In a fuller pool, hosts would keep asking for grants, and put
  // off their uploads.
  return round_up(5 * backing / options.pool_nodes, kMiB) + kPoolNodeReserveBytes;
}

}  // namespace

Result<> check(const FleetOptions& options) {
  if (options.host_nvm < kMinHostNvmBytes)
    return fail(Code::invalid, "--host-nvm must be at least " + format_size(kMinHostNvmBytes));
  if (options.kill_at_second && options.pool_nodes < 3)
    return fail(Code::invalid, "--kill-at needs three pool nodes, so that two are left");
  if (options.kill_at_second >= options.warmup_seconds + options.seconds)
    return fail(Code::invalid, "--kill-at is after the end of the run");
  return {};
}

HostShape::HostShape(const FleetOptions& options, uint32_t host)
    : vms(options.vms),
      nvm_bytes(options.host_nvm),
      overbook(static_cast<double>(kPageSize) / kPackedPageBytes),
      cold{0, pages_of_each_vm(nvm_bytes * 9 / 8, vms)},
      hot{cold.end(), options.has_swap_disks ? kHotPagesOfHost / vms : 0},
      storm{hot.end(), 0} {
  if (!options.storms(host)) return;
  nvm_bytes = std::max(nvm_bytes, options.storm_nvm);
  storm.count = 2 * pages_of_each_vm(nvm_bytes * 3 / 2, vms);
  overbook *= 1.5;
}

ClusterPlan pool_plan(const FleetOptions& options) {
  return {.hosts = 0,
          .pool_nodes = options.pool_nodes,
          .pool_node_nvm = pool_node_bytes(options),
          .nvm_read_latency = 0s,
          .nvm_write_latency = 0s,
          .nvm_direct = true,
          .pool_node_acts_as = kFullPoolNodeBytes};
}

}  // namespace tierswap
