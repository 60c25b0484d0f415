#include "launch/environment.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "attach/paged_memory.h"
#include "attach/tell_user.h"
#include "base/limits.h"
#include "daemon/process.h"

namespace tierswap::launch {
namespace {

void set_variable(const char* name, const auto& value) {
  ::setenv(name, fmt::format("{}", value).c_str(), 1);
}

bool is_ksm_running() { return std::ifstream("/sys/kernel/mm/ksm/run").get() == '1'; }

}  // namespace

void introduce_to_library(QemuCommand& command, const char* file) {
  set_variable(preload::kConfigFile, file);
  command.add_option("-readconfig", file);
}

Result<> prepare_environment(const QemuCommand& command, const std::string& guest, Vm vm) {
  const auto library = find_library_to_preload(preload::kLibrary);
  if (!library) return fail(library);
  if (vm.descriptor) set_variable(preload::kUserfaultfdDevice, vm.descriptor.get());
  if (const Result<> allowed = PagedMemory::probe(true); !allowed) {
    ::unsetenv(preload::kUserfaultfdDevice);
    return allowed;
  }
  if (vm.descriptor) ::fcntl(vm.descriptor.release(), F_SETFD, 0);
  if (command.asks_for_merging().value_or(is_ksm_running()))
    tell_user("tierswap: KSM cannot merge paged RAM, so this guest's pages are not shared\n");
  if (const auto option = command.asks_for_dumps())
    tell_user("tierswap: despite {}, QEMU's core dumps will lack the paged RAM\n", *option);
  const char* others = std::getenv("LD_PRELOAD");
  set_variable("LD_PRELOAD",
               library->string() + (others == nullptr ? "" : fmt::format(":{}", others)));
  set_variable(preload::kGuestName, guest);
  set_variable(preload::kPluggableBytes, std::min(command.max_ram_bytes(), kMaxVmBytes));
  set_variable(preload::kSocket, vm.socket);
  set_variable(preload::kResidentBytes, vm.resident_bytes);
  set_variable(preload::kDimmVm, vm.dimms.text());
  set_variable(preload::kBlocks, preload::format_blocks(command.memory_blocks()));
  set_variable(preload::kMinRamBytes, std::clamp(vm.resident_bytes, kPageSize, vm.size_bytes));
  return {};
}

}  // namespace tierswap::launch
