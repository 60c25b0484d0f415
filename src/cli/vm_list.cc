#include "cli/vm_list.h"

#include <fmt/core.h>

#include "base/limits.h"
#include "base/size.h"
#include "registry/registry.h"

namespace tierswap {

nlohmann::ordered_json vms_as_json(std::span<const PlacedVm> vms) {
  auto list = nlohmann::ordered_json::array();
  for (const auto& [host, vm] : vms) {
    list.push_back({{"name", vm.spec().name()},
                    {"host", host_name(host)},
                    {"size_bytes", vm.spec().size_bytes()},
                    {"quota_bytes", vm.spec().quota_bytes()},
                    {"used_bytes", (vm.local_pages() + vm.pool_pages()) * kPageSize},
                    {"dram_bytes", vm.dram_pages() * kPageSize},
                    {"local_bytes", vm.local_pages() * kPageSize},
                    {"pool_bytes", vm.pool_pages() * kPageSize},
                    {"uri", nbd_uri(vm.spec().name(), vm.sockets().nbd())},
                    {"memory_socket", vm.sockets().memory()}});
  }
  return list;
}

void print_vm_table(std::span<const PlacedVm> vms) {
  static constexpr auto kRow = "{:<16} {:<9} {:>10} {:>10} {:>10} {:>10} {:>10}\n";
  const auto size = [](uint64_t pages) { return format_size(pages * kPageSize); };
  fmt::print(kRow, "VM", "HOST", "QUOTA", "USED", "DRAM", "LOCAL", "POOL");
  for (const auto& [host, vm] : vms) {
    fmt::print(kRow, vm.spec().name(), host_name(host), format_size(vm.spec().quota_bytes()),
               size(vm.local_pages() + vm.pool_pages()), size(vm.dram_pages()),
               size(vm.local_pages()), size(vm.pool_pages()));
  }
}

}  // namespace tierswap
