// Asynchronous disk I/O that is safe for paged memory: a read is bounced, as in bounce.h, and is
// reported only once it has been copied into place. It serves the hooks of libaio and liburing.
#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <functional>
#include <vector>

namespace tierswap::preload {

struct Transfer {
  enum class Kind : uint8_t { read, write, sync, sync_data };

  Kind kind = Kind::read;
  int fd = -1;
  std::vector<iovec> parts;
  off_t offset = 0;
  int flags = 0;  // Those of preadv2().
  // Called once, on any thread, with the number of bytes or a negated errno.
  std::move_only_function<void(int64_t)> finish;
};

// Any thread may call it. It does not wait, neither for the disk nor for a page.
void start(Transfer transfer);

// The parts that a kernel interface describes by two numbers: a buffer and its size, or an array of
// iovecs and their count.
std::vector<iovec> parts_at(uint64_t address, uint64_t length, bool is_vector);

}  // namespace tierswap::preload
