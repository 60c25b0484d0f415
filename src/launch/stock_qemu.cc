#include "launch/stock_qemu.h"

#include <sys/param.h>
#include <sys/utsname.h>

namespace tierswap::launch {

namespace fs = std::filesystem;

std::string qemu_of_this_machine() {
  utsname system{};
  ::uname(&system);
  return std::string("qemu-system-") + system.machine;
}

std::optional<fs::path> stock_qemu_behind(fs::path path) {
  std::error_code error;
  for (int links = 0; links < MAXSYMLINKS && fs::is_symlink(path, error); ++links) {
    const fs::path stock = path.string() + kStockSuffix;
    if (fs::is_regular_file(stock, error)) return stock;
    path = path.parent_path() / fs::read_symlink(path, error);
  }
  return std::nullopt;
}

}  // namespace tierswap::launch
