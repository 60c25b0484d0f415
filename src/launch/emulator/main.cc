// tierswap-qemu, which a libvirt domain names as its <emulator>. It takes QEMU's options and then
// becomes QEMU, so libvirt goes on tracking, confining and signalling the same process.
#include <fmt/core.h>
#include <sys/utsname.h>

#include <algorithm>

#include "base/size.h"
#include "daemon/process.h"
#include "launch/client.h"
#include "launch/environment.h"

namespace tierswap::launch {
namespace {

constexpr const char* kResidentVariable = "TIERSWAP_RESIDENT";

// libvirt allows names that a VM cannot have.
std::string vm_name_for(std::string guest) {
  const auto is_odd = [](unsigned char c) { return !std::isalnum(c) && c != '-' && c != '.'; };
  std::ranges::replace_if(guest, is_odd, '_');
  return guest;
}

Result<> page_ram(const QemuCommand& command, const std::string& guest) {
  if (const Result<> safe = command.check_pageable(); !safe) return safe;
  const char* setting = std::getenv(kResidentVariable);
  const Result<uint64_t> resident = setting == nullptr ? 0 : parse_size(setting);
  if (!resident) {
    return fail(Code::invalid, fmt::format("{}: {}", kResidentVariable, resident.error().message));
  }
  const char* folder = std::getenv(kSocketFolderVariable);
  Result<Vm> vm = ask_host({folder == nullptr ? kDefaultSocketFolder : folder},
                           {vm_name_for(guest), command.ram_bytes(), *resident});
  if (!vm) return fail(vm);
  const uint64_t resident_bytes = vm->resident_bytes;
  return prepare_environment(command, std::move(*vm), resident_bytes);
}

// Returns only on failure.
Result<> become_qemu(std::vector<std::string> words) {
  utsname system{};
  ::uname(&system);
  words.front() = fmt::format("qemu-system-{}", system.machine);
  QemuCommand command(std::move(words));
  const bool has_swap_disk = command.complete_swap_disks();
  // There is no guest when libvirt only asks what QEMU can do.
  const std::optional<std::string> guest = command.guest_name();
  if (guest && (!has_swap_disk || std::getenv(kResidentVariable) != nullptr)) {
    if (const Result<> paged = page_ram(command, *guest); !paged) return paged;
  }
  return exec_program(command.words());
}

}  // namespace
}  // namespace tierswap::launch

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  const tierswap::Result<> failed = tierswap::launch::become_qemu({argv, argv + argc});
  fmt::print(stderr, "tierswap: {}\n", failed.error().message);
  return EXIT_FAILURE;
}
