#include "cli/commands/vm_list.h"

#include <fmt/core.h>

#include "base/limits.h"
#include "base/size.h"
#include "registry/registry.h"

namespace tierswap {

nlohmann::ordered_json vms_as_json(std::span<const PlacedVm> vms) {
  auto list = nlohmann::ordered_json::array();
  for (const auto& [host, vm, unserved] : vms) {
    list.push_back(api::vm_json(vm));
    list.back()["answers"] = !unserved;
  }
  return list;
}

void print_vm_table(std::span<const PlacedVm> vms) {
  static constexpr auto kRow = "{:<12} {:<8} {:>6} {:>9} {:>9} {:>9} {:>9} {:>9}\n";
  const auto size = [](uint64_t pages) { return format_size(pages * kPageSize); };
  fmt::print(kRow, "VM", "HOST", "STALL", "QUOTA", "USED", "DRAM", "LOCAL", "POOL");
  for (const auto& [host, vm, unserved] : vms) {
    const std::string quota = format_size(vm.spec().quota_bytes());
    if (unserved) {
      fmt::print(kRow, vm.spec().name(), host_name(host), "silent", quota, "?", "?", "?", "?");
    } else {
      fmt::print(kRow, vm.spec().name(), host_name(host),
                 fmt::format("{:.1f}%", 100 * recent_stall(vm)), quota,
                 size(vm.local_pages() + vm.pool_pages()), size(vm.dram_pages()),
                 size(vm.local_pages()), size(vm.pool_pages()));
    }
  }
}

}  // namespace tierswap
