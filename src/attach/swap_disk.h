// What a QEMU needs in order to use a swap disk safely.
//
// The disk's pages do not follow a guest by themselves, and QEMU has no option that forbids
// migration. It does refuse to migrate while a VMDK image is open. So the daemon keeps a tiny one
// beside each disk's socket, and QEMU opens it without attaching it to a device. The guest cannot
// see it, and so cannot remove it.
#pragma once

#include <string>

#include "base/result.h"

namespace tierswap::attach {

// A guest dies of a read error and spins on a write error, so QEMU holds its requests for this long
// while the host daemon is away.
inline constexpr int kDiskReconnectSeconds = 86400;

// A client that puts this before the export's name holds the disk until it exits. Meanwhile the
// daemon refuses every other that does, and lets in no other unprivileged process.
inline constexpr std::string_view kHypervisorPrefix = "hypervisor:";

inline std::string blocker_path(const std::string& nbd_socket) { return nbd_socket + ".vmdk"; }

// Whether a socket is that of a tierswap disk.
bool is_swap_disk(const std::string& nbd_socket);

// Never truncates the file, since a QEMU may be reading it.
Result<> write_blocker(const std::string& nbd_socket);

// Locks that file for as long as this process lives, through any exec(). The daemon can then tell
// that the disk has a guest, even while QEMU is not connected. Fails if it has one already.
Result<> hold_swap_disk(const std::string& nbd_socket);

// Asks whether the daemon would let this process hold the disk, and changes nothing, except that
// a disk with a guard counts it as its first client. `unreachable` means that no daemon answered.
Result<> probe_swap_disk(const std::string& nbd_socket);

// As the value in a QEMU option, where a comma would end it.
std::string with_doubled_commas(std::string_view text);

// The argument of the `-blockdev` option that opens it. QEMU's refusal quotes the node's name.
std::string blocker_option(const std::string& nbd_socket);

// That blocker holds only in the migration mode `normal`, and QEMU has no blocker of all modes that
// the guest cannot see. So these options make the other modes fail, while the guest can carry on.
// Each save needs a cache that cannot be allocated. A QEMU that loads a guest needs none, so a live
// update that turns this off still succeeds. They are not for libvirt, which sets no other mode.
inline constexpr std::string_view kOptionsAgainstOtherModes =
    "-global migration.x-xbzrle=on -global migration.xbzrle-cache-size=1E";

}  // namespace tierswap::attach
