// Serves one VM's swap as a disk, over NBD on a Unix socket of its own. It belongs to the shard's
// loop, which accepts clients and shakes hands with them. Their requests are served by a thread of
// the VM's own. Destroying it ends its connections, that thread, and every task that uses the
// space.
//
// Without the host's lease, a new client's requests stay in its socket, so that none times out.
#pragma once

#include <filesystem>

#include "host/nbd/budget.h"
#include "host/swap/backend.h"
#include "host/swap/vm_mode.h"
#include "io/linux/fd.h"
#include "io/linux/linux_loop.h"

namespace tierswap {

class NbdExport {
 public:
  // Connections at a time, including those that are still negotiating.
  static constexpr size_t kMaxSessions = 32;
  // Those, one more that waits for a slot, the listener, the list of clients, and the three of the
  // thread's loop.
  static constexpr size_t kMaxDescriptors = kMaxSessions + 6;
  // The most that requests and replies hold, apart from what is borrowed.
  static constexpr uint64_t kMaxRequestBytes = 16 * kMiB;

  // A write is refused once attempts to free space have failed for `write_timeout`. All of a host's
  // exports share `borrowed`.
  static Result<std::unique_ptr<NbdExport>> open(LinuxLoop& loop, DiskBackend backend, VmMode& mode,
                                                 nbd::BorrowedBytes& borrowed,
                                                 const std::filesystem::path& socket,
                                                 Duration write_timeout);
  virtual ~NbdExport() = default;

  // Serves the clients that are waiting at the last daemon's socket, which must not block.
  virtual void take_clients_of(Fd listener) = 0;

  // The destructor waits for other threads, which a hung drive can hold up for good. This stops the
  // serving of clients, and is true once there is none to wait for. Then destroy the export.
  virtual bool try_stop() = 0;

  // Whether its hypervisor has paused its guest on an error from this disk.
  virtual bool has_paused_guest() const = 0;
};

}  // namespace tierswap
