// Serves one VM's swap as a disk, over NBD on a Unix socket of its own. It belongs to the VM's
// loop. Destroying it ends its connections and every task that uses the space.
#pragma once

#include <filesystem>

#include "front/nbd/allowance.h"
#include "front/tenancy.h"
#include "io/linux/linux_loop.h"

namespace tierswap {

class NbdExport {
 public:
  // A write that finds no room is held for `hold` before it is refused. All of a host's exports
  // share `borrowed`.
  static Result<std::unique_ptr<NbdExport>> open(LinuxLoop& loop, SwapSpace& space,
                                                 Tenancy& tenancy, nbd::Borrowed& borrowed,
                                                 const std::filesystem::path& socket,
                                                 Duration hold = 10s);
  virtual ~NbdExport() = default;
};

}  // namespace tierswap
