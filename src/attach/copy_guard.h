// Keeps a guest that has migrated from running before its swap disk has been copied too.
//
// The guard is an empty qcow2 image beside the disk's socket, which the target's QEMU opens without
// attaching it to a device. QEMU reads the header of each image again before it resumes a migrated
// guest. While the disk is incomplete, the header demands a feature that no QEMU has. The target
// then fails with that feature's name as the reason, and libvirt resumes the source.
//
// The header must be acceptable when QEMU first opens it. So QEMU opens the guard before the disk,
// and the daemon marks it when the disk's first client connects. The file outlives the daemon. It
// is never synced, because a reboot ends the guest too.
//
// Paged RAM has a guard beside its memory socket, which is always complete. A daemon that has lost
// its disk removes it. QEMU does not open that one; see launch/arrival.h.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "io/linux/fd.h"

namespace tierswap::attach {

enum class CopyState : uint8_t {
  awaited,     // No client has connected yet.
  incomplete,  // QEMU rejects the image.
  complete,
  lost,  // It was complete, and then the host lost its disk. QEMU accepts the image.
};

inline std::string guard_path(const std::string& nbd_socket) { return nbd_socket + ".qcow2"; }
// The daemon keeps the ranges that have been copied there.
inline std::string progress_path(const std::string& nbd_socket) { return nbd_socket + ".copied"; }
inline std::string arrival_lock_path(const std::string& nbd_socket) {
  return nbd_socket + ".arrival.lock";
}

Result<> write_guard(const std::string& nbd_socket, CopyState state);

// A disk that has no guard never needed a copy, and counts as complete.
Result<CopyState> read_guard(const std::string& nbd_socket);

// For a disk that has lost pages. QEMU never copies a part twice, so a guest that is still on its
// way must not arrive. One that has arrived is not affected.
Result<> mark_copy_lost(const std::string& nbd_socket);

// The process that checks a migration keeps this lock until the guest has arrived, and so across a
// restart of the daemon. The daemon takes it and passes it on, since nobody else may open the file.
Result<Fd> take_arrival_lock(const std::string& nbd_socket);
// It counts only once that process has accepted it, which a launcher before 0.5.0 does not.
Result<> accept_arrival_lock(const Fd& lock);
// With a launcher or a daemon before 0.5.0, a lock on the guard says the same.
Result<> mark_arriving(const Fd& guard);
bool is_marked_arriving(const std::string& nbd_socket);

// The arguments of two `-blockdev` options. Each of a guest's disks needs another number.
struct GuardOptions {
  std::string first;  // It opens the image, and goes before every disk.
  // It refers to the first, and goes after every disk. QEMU 10 activates only those nodes without a
  // device that come there.
  std::string last;
};
GuardOptions guard_options(const std::string& nbd_socket, size_t number);

}  // namespace tierswap::attach
