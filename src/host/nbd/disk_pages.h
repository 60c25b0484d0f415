// What a swap disk does on the shard's loop: it stores and frees whole pages, fetches those that
// the VM's thread could not read, and tells the policy and the metrics of every read. The VM's
// SwapDisk owns it, and runs these tasks on that loop. Each takes at most one chunk of pages.
#pragma once

#include <atomic>
#include <deque>

#include "host/nbd/turn_quota.h"
#include "host/swap/backend.h"

namespace tierswap::nbd {

// What the VM's thread has done since it last told the shard.
struct ReadReport {
  struct Direct {
    PageCopy copy;  // Its contents may be left out.
    Duration took;
  };

  std::vector<Direct> direct;
  Duration waited{};
  PrefetchCounts prefetches;
  std::vector<PageNo> to_prefetch;
};

// What a change does once it has waited in vain for room, or for the pool, for the write timeout.
enum class OnTimeout : uint8_t { refuse, try_again };

class DiskPages {
 public:
  DiskPages(Loop& loop, DiskBackend backend, Duration write_timeout);

  Task<Result<std::vector<PackedPage>>> fetch(std::vector<PageNo> pages, Need need);
  // Reads pages without keeping them, to learn whether a read will succeed.
  Task<Result<>> verify(PageRange pages);
  Task<> note_reads(ReadReport report);
  // How many pages have arrived after a long wait. Any thread may ask.
  uint64_t slow_pages() const { return slow_pages_; }

  // The caller keeps changes to one page from overlapping. A page of zeros has no record, and is
  // freed. After a failure, some of the pages may have changed.
  Task<Result<>> store(std::vector<SealedPage> pages, Time arrived, OnTimeout on_timeout);
  // It takes any number of pages.
  Task<Result<>> free(PageRange pages, Time arrived, OnTimeout on_timeout);
  // A client has asked for zeros that keep their room. It warns once, if the quota may deny that.
  Task<> warn_of_unreserved_zeros();

 private:
  Task<Result<SwappedIn>> swap_in(PageNo page, Need need);
  Task<Result<>> verify_page(PageNo page);
  Task<Result<>> store_page(SealedPage& page, Time arrived, OnTimeout on_timeout);
  Task<bool> should_try_again(Code failure, OnTimeout on_timeout);
  Time deadline_for(Time arrived) const;
  Task<> prefetch_loop();

  Loop& loop_;
  DiskBackend backend_;
  Duration write_timeout_;
  bool has_warned_of_zeros_ = false;
  Time last_refusal_ = Time::min();
  uint64_t stores_begun_ = 0;
  uint64_t stores_ended_ = 0;
  std::atomic<uint64_t> slow_pages_ = 0;
  TurnQuota read_quota_;
  TurnQuota write_quota_;
  std::deque<PageNo> to_prefetch_;
  Scope prefetching_;  // Empty unless pages are queued.
};

}  // namespace tierswap::nbd
