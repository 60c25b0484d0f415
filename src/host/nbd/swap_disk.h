// A VM's pages as a run of bytes. All of its connections share one. Ranges must lie on the disk.
//
// A change takes its place in the order as its task starts, before any wait. Reads take none: one
// that overlaps an unanswered write may see each page from before it or after.
#pragma once

#include <deque>
#include <span>

#include "host/nbd/change_order.h"
#include "host/swap/backend.h"

namespace tierswap::nbd {

class SwapDisk {
 public:
  SwapDisk(Loop& loop, DiskBackend backend, Duration hold);

  const std::string& name() const { return space_.spec().name(); }
  uint64_t size() const { return space_.spec().size_bytes(); }

  Task<Result<>> read(uint64_t offset, std::span<char> into);
  // Reads a range without keeping it, to learn whether a read will succeed.
  Task<Result<>> verify(uint64_t offset, uint64_t length);
  // The first page of a range that a read would have to wait for an unreachable pool for.
  std::optional<PageNo> first_unreadable(uint64_t offset, uint64_t length) const;
  bool is_readable(PageNo page) const { return hints_.is_readable(page); }

  // A piece at most. It is copied as the task starts.
  Task<Result<>> write(uint64_t offset, ByteView data);
  Task<Result<>> zero(uint64_t offset, uint64_t length);

  // Fetches into DRAM what is likely to follow a read.
  void read_ahead(uint64_t offset, uint64_t length);

 private:
  Task<Result<>> read_page(uint64_t offset, std::span<char> into);
  Task<Result<>> verify_page(PageNo page);
  Task<Result<>> write_page(uint64_t offset, Bytes data, Time arrived);
  PackedPage pack_in_time(Bytes page);
  Time end_of_hold(Time arrived) const;
  Task<> keep_prefetching();

  Loop& loop_;
  SwapSpace& space_;
  ReadHints& hints_;
  FrontEndMetrics metrics_;
  Duration hold_;
  Time last_refusal_ = Time::min();
  Time hurried_until_;
  bool last_page_shrank_ = false;
  ChangeOrder order_;
  std::unique_ptr<Prefetcher> prefetcher_;
  std::deque<PageNo> to_prefetch_;
  Scope prefetching_;  // Empty unless there are such pages.
};

}  // namespace tierswap::nbd
