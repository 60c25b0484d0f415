// Presents a VM's pages as a disk of bytes. The VM's export owns it, all of its connections share
// it, and only the shard's loop may call it. Ranges must lie within the disk.
//
// A change joins the queue of the RangeLock as its task starts, before any wait. Reads take no
// lock: one that overlaps an unanswered write may see each page from before that write or after it.
#pragma once

#include <algorithm>
#include <deque>
#include <list>
#include <span>

#include "host/nbd/turn_quota.h"
#include "host/placement/prefetch_price.h"
#include "host/swap/backend.h"
#include "io/signal.h"

namespace tierswap::nbd {

// Makes changes to the same page take effect in the order of their arrival. A change waits only for
// earlier ones, so there is no deadlock. The list holds only the changes in flight, so it is short.
class RangeLock {
 public:
  explicit RangeLock(Loop& loop) : released_(loop) {}

  // Joins the queue when it is made, and leaves it when it is destroyed.
  class Guard {
   public:
    Guard(RangeLock& lock, PageRange pages)
        : lock_(lock), position_(lock.changes_.insert(lock.changes_.end(), pages)) {}
    Guard(const Guard&) = delete;
    ~Guard() {
      lock_.changes_.erase(position_);
      lock_.released_.notify();
    }

    Task<> acquired() const {
      const auto overlaps = [mine = *position_](PageRange other) {
        return other.first < mine.end() && mine.first < other.end();
      };
      while (std::any_of(lock_.changes_.begin(), position_, overlaps)) {
        co_await lock_.released_.wait();
      }
    }

   private:
    RangeLock& lock_;
    std::list<PageRange>::iterator position_;
  };

 private:
  std::list<PageRange> changes_;
  Signal released_;
};

class SwapDisk {
 public:
  SwapDisk(Loop& loop, DiskBackend backend, Duration write_timeout);

  const std::string& name() const { return space_.spec().name(); }
  uint64_t size() const { return space_.spec().size_bytes(); }

  // These two take at most one chunk.
  Task<Result<>> read(uint64_t offset, std::span<char> into);
  // Reads a range without keeping it, to learn whether a read will succeed.
  Task<Result<>> verify(uint64_t offset, uint64_t length);
  // The first page of a range whose read would have to wait for an unreachable pool.
  std::optional<PageNo> first_unreadable(uint64_t offset, uint64_t length) const;
  bool is_readable(PageNo page) const { return hints_.is_readable(page); }

  // `data` is at most one chunk. It is copied as the task starts.
  Task<Result<>> write(uint64_t offset, ByteView data);
  Task<Result<>> zero(uint64_t offset, uint64_t length);

  // Fetches into DRAM what is likely to follow a read.
  void read_ahead(uint64_t offset, uint64_t length);

 private:
  Task<Result<>> read_page(uint64_t offset, std::span<char> into);
  Task<Result<>> verify_page(PageNo page);
  Task<Result<>> write_page(uint64_t offset, Bytes data, Time arrived);
  PackedPage compress(Bytes page);
  Time deadline_for(Time arrived) const;
  Task<> prefetch_loop();

  Loop& loop_;
  SwapSpace& space_;
  ReadHints& hints_;
  FrontEndMetrics metrics_;
  Duration write_timeout_;
  Time last_refusal_ = Time::min();
  Time overloaded_until_;
  bool last_page_shrank_ = false;
  RangeLock changes_;
  TurnQuota read_quota_;
  TurnQuota write_quota_;
  std::unique_ptr<Prefetcher> prefetcher_;
  PrefetchPrice prefetch_price_;
  std::deque<PageNo> to_prefetch_;
  Scope prefetching_;  // Empty unless pages are queued.
};

}  // namespace tierswap::nbd
