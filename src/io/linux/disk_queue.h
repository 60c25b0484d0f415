// Does a file's blocking I/O away from the loop, and answers on it. A read never queues behind a
// sync. Destroying the queue waits for what has begun, and calls nobody back.
#pragma once

#include <span>
#include <vector>

#include "io/linux/linux_loop.h"

namespace tierswap {

class DiskQueue {
 public:
  struct Run {
    uint64_t offset = 0;
    std::span<char> bytes;
  };
  // Gets zero or an errno; a short transfer is an error. It must own the runs' memory.
  using Finish = std::move_only_function<void(int error)>;

  virtual ~DiskQueue() = default;

  virtual void read(Run run, Finish finish) = 0;
  virtual void write_and_sync(std::vector<Run> runs, Finish finish) = 0;
};

// Null where the kernel does not permit io_uring.
std::unique_ptr<DiskQueue> make_uring_queue(LinuxLoop& loop, int file);
std::unique_ptr<DiskQueue> make_thread_queue(LinuxLoop& loop, int file);

}  // namespace tierswap
