#include "check/limits_check.h"

#include "base/limits.h"

namespace tierswap {
namespace {

std::vector<Overrun> only_broken(std::vector<Overrun> limits) {
  std::erase_if(limits, [](const Overrun& overrun) { return overrun.bytes <= overrun.limit; });
  return limits;
}

}  // namespace

std::vector<Overrun> check_limits(const pb::HostStatus& host) {
  std::vector<Overrun> limits;
  const pb::ShardStatus& shard = host.shard();
  limits.push_back({"the DRAM tier", shard.dram().used_bytes(), shard.dram().capacity_bytes()});
  limits.push_back({"local NVM", shard.local().used_bytes(), shard.local().capacity_bytes()});
  for (const pb::VmStatus& vm : shard.vms()) {
    limits.push_back({"the swap of " + vm.spec().name(),
                      (vm.local_pages() + vm.pool_pages()) * kPageSize, vm.spec().quota_bytes()});
  }
  return only_broken(std::move(limits));
}

std::vector<Overrun> check_limits(const pb::PoolNodeStatus& node) {
  return only_broken({{"granted space", node.granted_bytes(), node.capacity_bytes()},
                      {"used space", node.used_bytes(), node.capacity_bytes()}});
}

}  // namespace tierswap
