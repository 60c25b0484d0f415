#include "bench/faults/disk_operator.h"

namespace tierswap {
namespace {

constexpr Duration kLookInterval = 200ms;
// The largest limit that there is. No guest comes near it.
constexpr uint64_t kBoundlessRate = uint64_t{1} << 40;

void change_one_waiting_vm(Admin& admin, const pb::ShardStatus& shard) {
  for (const pb::VmStatus& vm : shard.vms()) {
    if (!vm.memory().has_unreadable_page()) continue;
    pb::VmLimits limits;
    limits.set_name(vm.spec().name());
    limits.set_swap_rate_bytes(vm.spec().swap_rate_bytes() == 0 ? kBoundlessRate : 0);
    std::ignore = admin.set_vm(limits);  // The next look tries again.
    return;
  }
}

}  // namespace

std::jthread give_up_lost_disks(std::unique_ptr<Admin> admin) {
  return std::jthread([admin = std::move(admin)](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kLookInterval)) {
      for (const ClusterView view = admin->view(kLookInterval);
           const auto& [id, host] : view.hosts) {
        if (host) change_one_waiting_vm(*admin, host->shard());
      }
    }
  });
}

}  // namespace tierswap
