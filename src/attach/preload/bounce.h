// Reads that are safe for paged memory, whatever kind of descriptor they are given.
//
// A direct read pins its buffer, and the device writes to it later without a fault. If the pager
// evicts the page in between, the data is lost. Asking the descriptor would not do: another process
// that shares it can set O_DIRECT at any instant, and FUSE pins without the flag. So every read
// into paged memory goes to a private buffer first, and is then copied with ordinary stores.
#pragma once

#include <sys/uio.h>

#include <span>

namespace tierswap::preload {

inline constexpr off_t kCurrentOffset = -1;

// Does what preadv2() does, but never lets the kernel see a part that lies in `paged`.
ssize_t read_unpinned(std::span<const char> paged, int fd, std::span<const iovec> parts,
                      off_t offset, int flags);

}  // namespace tierswap::preload
