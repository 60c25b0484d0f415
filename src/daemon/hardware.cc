#include "daemon/hardware.h"

#include <fstream>

#include "format/checksum.h"

namespace tierswap {
namespace {

std::string first_word(const std::filesystem::path& file) {
  std::string word;
  std::ifstream(file) >> word;
  return word;
}

// Empty for an interface that comes and goes with guests, or whose address software has chosen.
std::string own_address(const std::filesystem::path& interface) {
  constexpr auto kPermanent = "0";  // NET_ADDR_PERM
  std::error_code ignored;
  if (!exists(interface / "device", ignored) || exists(interface / "device/physfn", ignored))
    return {};
  if (exists(interface / "bonding_slave", ignored))
    return first_word(interface / "bonding_slave/perm_hwaddr");
  if (first_word(interface / "addr_assign_type") != kPermanent) return {};
  return first_word(interface / "address");
}

}  // namespace

// Some makers give all their boards one UUID, and only root may read it, so neither part will do.
HardwareId read_hardware_id(const std::filesystem::path& sysfs) {
  constexpr uint64_t kBitsPerCard = 4;
  const std::string board = first_word(sysfs / "class/dmi/id/product_uuid");
  uint64_t id = board.empty() ? 0 : checksum(board) % kBoardMask + 1;
  std::error_code ignored;
  for (const auto& interface : std::filesystem::directory_iterator(sysfs / "class/net", ignored)) {
    const std::string address = own_address(interface);
    for (uint64_t seed = 0; seed < kBitsPerCard && !address.empty(); ++seed)
      id |= uint64_t{1} << (kBoardBits + checksum(address, seed) % (64 - kBoardBits));
  }
  return HardwareId{id};
}

// Only x86 has that line.
bool looks_like_its_clones(const std::filesystem::path& sysfs,
                           const std::filesystem::path& cpuinfo) {
  if (read_hardware_id(sysfs) == HardwareId::unknown) return true;
  std::ifstream processors(cpuinfo);
  for (std::string line; std::getline(processors, line);) {
    if (line.starts_with("flags")) return (line + " ").contains(" hypervisor ");
  }
  return true;
}

}  // namespace tierswap
