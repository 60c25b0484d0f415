// Stands in for one VM's front end: it swaps pages in and out, and checks every byte that it reads.
// It is all that the fleet benchmark knows of a shard's data path. It belongs to the shard's loop.
//
// A page has one operation at a time, so exactly one answer is right.
#pragma once

#include "fleet/figures.h"
#include "fleet/options.h"
#include "host/swap/backend.h"
#include "replay/contents.h"

namespace tierswap {

class CheckedVm {
 public:
  // `number` is unique in the fleet.
  CheckedVm(Loop& loop, const MemoryBackend& backend, uint32_t number, const HostShape& shape,
            GeneratorFigures& figures);

  void attach_memory_guest();

  bool is_busy(PageNo page) const { return pages_[page].is_busy; }
  bool is_in_pool(PageNo page) const { return backend_.backpressure.is_in_pool(page); }

  // Each takes pages that are not busy, and returns how many of them succeeded.
  Task<uint32_t> read(PageNo page);
  Task<uint32_t> write(std::vector<PageNo> pages, Time deadline);
  Task<> free(PageRange pages);

 private:
  struct Page {
    WriteNo holds = kZeros;
    bool is_busy = false;
  };

  Contents contents_of(PageNo page) const;
  SealedPage seal(PageNo page, WriteNo write_no, uint32_t salt) const;

  Loop& loop_;
  const MemoryBackend backend_;
  const uint32_t number_;
  const HostShape& shape_;
  GeneratorFigures& figures_;
  std::vector<Page> pages_;
  WriteNo last_write_no_ = kZeros;
};

}  // namespace tierswap
