// Serves one VM's swap as a disk, over NBD on a Unix socket of its own. It belongs to the VM's
// loop. Destroying it ends its connections and every task that uses the space.
#pragma once

#include <filesystem>

#include "host/swap_space.h"
#include "io/linux/linux_loop.h"

namespace tierswap {

class NbdExport {
 public:
  // A write that finds no room is held for `hold` before it is refused.
  static Result<std::unique_ptr<NbdExport>> open(LinuxLoop& loop, SwapSpace& space,
                                                 const std::filesystem::path& socket,
                                                 Duration hold = 10s);
  virtual ~NbdExport() = default;
};

}  // namespace tierswap
