// Reads a file through io_uring, and answers on the loop. The kernel copies cached bytes inside
// read(), so this is for short reads. Destroying it waits for reads in flight, and calls no
// callback.
#pragma once

#include <cerrno>
#include <span>

#include "io/linux/linux_loop.h"

namespace tierswap {

class ReadRing {
 public:
  // Gets zero or an errno; a short read is an error. It must own the memory that is read into.
  using Finish = std::move_only_function<void(int error)>;
  // The error of a read that the kernel would not take, as when it is short of memory. It says
  // nothing about the file, so the caller should read in another way. It may come inside read().
  static constexpr int kRefused = ECANCELED;

  // Null where the kernel does not permit io_uring.
  static std::unique_ptr<ReadRing> make(LinuxLoop& loop, int file);
  virtual ~ReadRing() = default;

  virtual void read(uint64_t offset, std::span<char> into, Finish finish) = 0;
};

}  // namespace tierswap
