// The blocking calls behind an NVM file. They may run on any thread. An int is zero or an errno.
#pragma once

#include <memory>
#include <span>

#include "base/limits.h"
#include "io/nvm.h"

namespace tierswap {

// Memory for the whole sectors around a range of a file, aligned as direct I/O requires.
class SectorBuffer {
 public:
  SectorBuffer(uint64_t offset, uint64_t length, uint64_t sector_size = kSectorSize);

  uint64_t offset() const { return offset_ - lead(); }
  std::span<char> all() const;
  std::span<char> range() const { return all().subspan(lead(), length_); }

 private:
  uint64_t lead() const;

  uint64_t offset_;
  uint64_t length_;
  uint64_t sector_size_;
  std::unique_ptr<char[]> storage_;
};

// A short read is an error.
int read_fully(int file, uint64_t offset, std::span<char> into);

// The same with direct I/O. The range may be any, and the file may end within its last sector.
// It takes a copy unless the range is whole sectors, and `into` starts on a page.
int read_direct(int file, uint64_t offset, std::span<char> into, uint64_t sector_size);

// Fills in the data of those that succeed. False if the kernel does not permit io_uring.
bool read_together(int file, std::span<NvmRead*> reads, uint64_t sector_size, Callback meanwhile);

// Writes that follow each other in the file share a system call.
int write_all(int file, std::span<const NvmWrite> writes, bool direct);
int write_and_sync(int file, std::span<const NvmWrite> writes, bool direct);

}  // namespace tierswap
