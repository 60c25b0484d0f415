// A VM's pages as a run of bytes. All of its connections share one. Ranges must lie on the disk.
//
// A change takes its place in the order as its task starts, before any wait. Reads take none: one
// that overlaps an unanswered write may see each page from before it or after.
#pragma once

#include <span>

#include "front/nbd/change_order.h"
#include "host/swap_space.h"

namespace tierswap::nbd {

class SwapDisk {
 public:
  SwapDisk(Loop& loop, SwapSpace& space, Duration hold);

  const std::string& name() const { return space_.spec().name(); }
  uint64_t size() const { return space_.spec().size_bytes(); }

  Task<Result<>> read(uint64_t offset, std::span<char> into);
  Task<Result<>> write(uint64_t offset, Bytes data);  // A piece at most.
  Task<Result<>> zero(uint64_t offset, uint64_t length);

  // Fetches into DRAM what is likely to follow a read.
  Task<> read_ahead(uint64_t offset, uint64_t length);

 private:
  Task<Result<>> read_page(uint64_t offset, std::span<char> into);
  Task<Result<>> write_page(uint64_t offset, ByteView data, Time arrived);

  Loop& loop_;
  SwapSpace& space_;
  Duration hold_;
  ChangeOrder order_;
  std::unique_ptr<Prefetcher> prefetcher_;
};

}  // namespace tierswap::nbd
