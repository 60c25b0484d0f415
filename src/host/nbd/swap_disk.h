// Presents a VM's pages as a disk of bytes. The VM's export owns it, all of its connections share
// it, and only the VM's thread may call it. Ranges must lie within the disk.
//
// That thread and the workers compress and encrypt, and read what is in DRAM or on local NVM. That
// thread also asks the pool for a lone page. The rest is left to DiskPages, on the shard's loop.
//
// A change joins the queue of the RangeLock as its task starts, before any wait. Reads take no
// lock: one that overlaps an unanswered write may see each page from before that write or after it.
//
// A read, or a change that succeeds, returns only once the host holds its lease. A successor may
// otherwise have changed the page: EACH_ANSWER_NEEDS_THE_LEASE in lab/spec/lease.pml.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <list>
#include <span>

#include "host/nbd/batcher.h"
#include "host/nbd/disk_pages.h"
#include "host/placement/prefetch_price.h"
#include "io/remote_scope.h"
#include "io/signal.h"

namespace tierswap::nbd {

// Makes changes to the same page take effect in the order of their arrival. A change waits only for
// earlier ones, so there is no deadlock. The list holds only the changes in flight, so it is short.
class RangeLock {
 public:
  explicit RangeLock(Loop& loop) : released_(loop) {}

  bool has_change_to(PageRange pages) const {
    return std::ranges::any_of(changes_, std::bind_front(overlap, pages));
  }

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
      const auto overlaps = std::bind_front(overlap, *position_);
      while (std::any_of(lock_.changes_.begin(), position_, overlaps)) {
        co_await lock_.released_.wait();
      }
    }

   private:
    RangeLock& lock_;
    std::list<PageRange>::iterator position_;
  };

 private:
  static bool overlap(PageRange a, PageRange b) { return a.first < b.end() && b.first < a.end(); }

  std::list<PageRange> changes_;
  Signal released_;
};

class SwapDisk {
 public:
  // It is made and destroyed on the shard's loop, while the VM's does not run.
  SwapDisk(Loop& loop, Loop& shard, DiskBackend backend, Duration write_timeout);
  ~SwapDisk() { workers_.close(); }
  bool try_stop() { return workers_.try_close(); }  // True if the destructor will not wait.

  uint64_t size() const { return size_; }

  // These two take at most one chunk.
  Task<Result<>> read(uint64_t offset, std::span<char> into);
  // Reads a range without keeping it, to learn whether a read will succeed.
  Task<Result<>> verify(uint64_t offset, uint64_t length);
  // The first page of a range whose read would have to wait for an unreachable pool.
  std::optional<PageNo> first_unreadable(uint64_t offset, uint64_t length) const;
  bool needs_pool(uint64_t offset, uint64_t length) const;
  bool is_readable(PageNo page) const { return backend_.hints.is_readable(page); }
  uint64_t slow_pages() const { return pages_.slow_pages(); }
  bool has_lease() const { return backend_.lease.is_held(); }

  // `data` is at most one chunk. It is copied as the task starts.
  Task<Result<>> write(uint64_t offset, ByteView data, OnTimeout on_timeout = OnTimeout::refuse);
  Task<Result<>> zero(uint64_t offset, uint64_t length, OnTimeout on_timeout);
  Task<> warn_of_unreserved_zeros() { co_await shard_.call(pages_.warn_of_unreserved_zeros()); }
  bool is_changing(uint64_t offset, uint64_t length) const;

  // Fetches into DRAM what is likely to follow a read.
  void read_ahead(uint64_t offset, uint64_t length);

 private:
  // `bytes` is the whole page, once it has been read.
  struct PageRead {
    PageCopy copy;
    Bytes bytes;
  };
  // Sealing frees `bytes`.
  struct PageWrite {
    SealedPage sealed;
    Bytes bytes;
    uint32_t salt = 0;
  };

  Task<Result<std::vector<PageRead>>> read_pages(PageRange pages);
  Task<> await_lease();
  Task<> read_from_pool(PageRead& read);
  Task<Result<>> fetch_unread(std::span<PageRead> reads);
  Task<> choose_prefetches(PageRange read);
  void schedule_report();
  bool is_report_due() const;
  Task<> report_loop();
  Task<Result<>> write_locked(uint64_t offset, Bytes data, Time arrived, OnTimeout on_timeout);
  Task<Result<>> change_on_shard(Task<Result<>> change);
  Task<Result<>> fill_pages(uint64_t offset, Bytes& data);

  // Any thread may call these two.
  void read_here(std::span<PageRead> reads);
  void seal(std::span<PageWrite> writes);

  Loop& loop_;
  const DiskBackend backend_;
  const uint64_t size_;
  DiskPages pages_;
  RemoteScope shard_;
  WorkerScope workers_;
  Batcher<PageRead> reader_;
  Batcher<PageWrite> sealer_;
  std::atomic<Time> overloaded_until_;
  std::atomic<bool> last_page_shrank_ = false;
  RangeLock changes_;
  // How many changes were cancelled on the shard's loop, and how many of those it has dropped.
  uint64_t cancelled_ = 0;
  uint64_t dropped_ = 0;
  uint64_t reads_begun_ = 0;
  uint64_t reads_ended_ = 0;
  std::unique_ptr<Prefetcher> prefetcher_;
  PrefetchPrice prefetch_price_;
  ReadReport report_;
  bool has_news_ = false;
  Signal report_is_due_;
  Signal reported_;
  Scope choosing_;
  Scope reporting_;  // Empty unless there is something to report.
};

}  // namespace tierswap::nbd
