// Serves one VM's swap as a disk, over NBD on a Unix socket of its own. It belongs to the VM's
// loop. Destroying it ends its connections and every task that uses the space.
#pragma once

#include <filesystem>

#include "host/nbd/budget.h"
#include "host/swap/backend.h"
#include "host/swap/vm_mode.h"
#include "io/linux/linux_loop.h"

namespace tierswap {

class NbdExport {
 public:
  // Connections at a time, including those that are still negotiating.
  static constexpr size_t kMostSessions = 32;
  // Those, one that waits for a place, the listener, and the list of clients.
  static constexpr size_t kMostDescriptors = kMostSessions + 3;
  // The most that requests and replies hold, apart from what is borrowed.
  static constexpr uint64_t kMostBytes = 16 * kMiB;

  // A write that finds no room is held for `hold` before it is refused. All of a host's exports
  // share `borrowed`.
  static Result<std::unique_ptr<NbdExport>> open(LinuxLoop& loop, DiskBackend backend, VmMode& mode,
                                                 nbd::Borrowed& borrowed,
                                                 const std::filesystem::path& socket,
                                                 Duration hold = 10s);
  virtual ~NbdExport() = default;
};

}  // namespace tierswap
