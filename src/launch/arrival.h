// Makes the migration of a guest fail while its source can still carry on, if the guest could never
// run here. A launcher calls these just before it becomes the target's QEMU.
//
// The guard of attach/copy_guard.h is checked only when the guest is resumed. That is too late for
// a guest that is paused, and for post-copy, whose source cannot be resumed either.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "io/linux/fd.h"

namespace tierswap::launch {

// Denies this process a userfaultfd. QEMU then refuses post-copy, before anything is sent.
Result<> refuse_post_copy();

// Who ends the source, and so until when a failure of the target costs the guest nothing.
enum class Manager : uint8_t {
  libvirt,  // Once it has resumed the guest here, or accepted it as a paused one.
  user,     // As soon as the target says that it has loaded the guest.
  proxmox,  // As soon as the source has sent its last byte, which the target cannot see.
};

// A swap disk of the guest, or paged RAM.
struct ArrivingVm {
  std::string socket;
  Fd lock = Fd();  // A disk's, from its daemon. See attach/copy_guard.h.
};

// Starts a process that follows the migration on a QEMU monitor of its own, and kills QEMU if a
// disk is incomplete or the host has lost pages. Returns QEMU's end of the monitor.
//
// It checks as the guest's state begins to arrive, by when libvirt has finished the first pass over
// each disk, and for the last time before the manager may end the source. Other managers than
// libvirt may turn QEMU's events off, so it also checks each second until QEMU has loaded the
// guest. Each check waits for the host daemon, since only that can tell whether the disk is still
// there. After the last one, only a guest whose copy has missed a write is watched: it is killed
// rather than resumed.
//
// No migration gets past a check that is slow or dead. The kernel stops QEMU at each write to that
// monitor, until the check has read it, and kills it if the check ends without approving.
//
// If QEMU `daemonizes`, the check lets go of the standard streams too, whose reader waits for them
// to close.
Result<int> watch_arrival(std::vector<ArrivingVm> vms, bool is_paged, Manager manager,
                          bool daemonizes = false);

// The options that make that monitor. The first are enough under libvirt, which has a monitor
// already and turns a migration's events on.
std::vector<std::string> monitor_options(int socket);
Result<std::vector<std::string>> monitor_options_for_any_qemu(int socket);

}  // namespace tierswap::launch
