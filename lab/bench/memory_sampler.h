// Measures the memory that paged guests hold, by asking the kernel for the size of each one's
// memfd. No daemon is involved. The Observer owns it, and calls it under its lock.
//
// Reading many guests takes time, in which a frame may leave one that has been read and enter one
// that has not. So a sample reads every guest at least twice, and keeps the least that each held.
#pragma once

#include <sys/types.h>

#include "bench/workload.h"
#include "check/memory_check.h"

namespace tierswap {

class MemorySampler {
 public:
  using Sample = std::map<uint32_t, HostHolding>;  // By host. The DRAM tier is left at zero.

  void add(const GuestSpec& guest, pid_t process);

  // Reads every guest, and again after each call of `is_over`, until that has returned true.
  Sample sample(const std::function<bool()>& is_over);

 private:
  struct Guest {
    uint32_t host = 0;
    uint64_t entitled_bytes = 0;
    pid_t process = 0;
    std::filesystem::path memfd;  // Empty until the guest has made it.
    ino_t inode = 0;

    void find_memfd();
    uint64_t held_bytes();
  };

  std::vector<Guest> guests_;
};

// The most that the process has had resident. Zero if it has gone.
uint64_t peak_rss_of(pid_t process);

}  // namespace tierswap
