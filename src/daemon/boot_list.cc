#include "daemon/boot_list.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "daemon/files.h"

namespace tierswap {

std::vector<BootId> note_boot(const std::filesystem::path& config_file, BootId boot) {
  const std::filesystem::path file = config_file.string() + ".boots";
  std::vector<BootId> boots;
  std::ifstream in(file);
  for (uint64_t id = 0; in >> std::hex >> id;) boots.push_back(BootId{id});
  if (std::error_code error; !in.eof() && (exists(file, error) || error)) {
    spdlog::warn("{} cannot be read, so a lost drive will need --take-over; mend or delete it",
                 file.string());
    return {BootId::unknown};
  }
  if (std::erase(boots, boot) > 0) return boots;

  std::string lines;
  for (const BootId earlier : boots) lines += fmt::format("{:016x}\n", std::to_underlying(earlier));
  lines += fmt::format("{:016x}\n", std::to_underlying(boot));
  if (const Result<> written = write_file(file, lines); !written) {
    spdlog::warn(
        "this boot is not listed, so a lost drive will need --take-over, and a clone may pass for "
        "this machine: {}",
        written.error().message);
  }
  return boots;
}

}  // namespace tierswap
