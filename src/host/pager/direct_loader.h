// Brings a guest's absent pages in without its pager's loop: zeros, pages in the DRAM tier or
// on local NVM, and faulting pages that the pool sends promptly. Faults are served on the guest's
// fault thread, and prefetches mostly on workers. It tells the loop afterwards what it has done,
// and leaves it whatever it cannot do at once.
//
// A page is taken, as arriving, before its saved bit is read, and the loop changes the stored copy
// of no such page. A free clears the bit before it looks at the state, and waits for an arriving
// page. So either the page is loaded as zeros, or the free discards it afterwards.
#pragma once

#include <deque>

#include "host/pager/inbox.h"
#include "host/placement/prefetch_price.h"
#include "io/worker_deleter.h"

namespace tierswap {

class DirectLoader final : public GuestMemory::Observer {
 public:
  DirectLoader(Loop& loop, WorkerScope& workers, GuestMemory& memory, const MemoryBackend& backend,
               Frames& frames, Inbox& inbox, PrefetchPrice& prefetch_price);

  void on_faults(std::span<const Fault> faults, Callback prepare) override;

  // For the loop. It is woken at once when fewer frames than this are vacant, so that it can evict.
  void set_low_watermark(int64_t frames);
  // Likewise for the loop. No stored page is prefetched while the shard is overloaded.
  void set_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }

  // Any thread may call these.
  void queue_prefetches(std::span<const PageNo> pages);
  void resume_prefetching();  // Call it after frames have been vacated.
  uint32_t queued_prefetches() const;
  PrefetchCounts take_prefetch_counts();

 private:
  struct Batch {
    Time began;
    std::vector<Need> needs;
    std::vector<PageCopy> copies;  // One for each need.
  };

  struct PoolRead {
    Batch page;
    AwaitRecord await;
  };

  std::vector<PoolRead> ask_pool(Batch& batch);
  bool will_be_installed(PageNo page) const;
  bool may_prefetch(PageNo page) const;
  float price_after(PageNo missed) const;
  PageCopy locate(PageNo saved) const;
  bool try_add(Batch& batch, PageNo page, Need need);
  void prefetch(std::span<const PageNo> pages, Batch& beside);
  void post_prefetch_job();
  void prefetch_batches(int batches_left);
  void load(Batch batch, Callback meanwhile, Callback then);
  void read(Batch& batch, Callback meanwhile);
  void install(const Batch& batch, std::vector<Inbox::Report>& reports);
  void post(std::span<const Inbox::Report> reports);

  Loop& loop_;
  WorkerScope& workers_;
  GuestMemory& memory_;
  DirectReader& reader_;
  Frames& frames_;
  Inbox& inbox_;
  PrefetchPrice& prefetch_price_;
  DeletedOnWorker<Prefetcher> prefetcher_;  // Only the fault thread uses it.
  bool are_local_reads_short_ = false;      // Likewise.
  std::atomic<bool> is_overloaded_ = false;
  std::atomic<int64_t> low_watermark_ = 0;
  std::atomic<int64_t> reserved_frames_ = 0;  // For faults: prefetches leave them vacant.

  mutable std::mutex mutex_;  // For the rest.
  std::deque<PageNo> to_prefetch_;
  uint32_t prefetch_jobs_ = 0;
  PrefetchCounts counts_;
};

}  // namespace tierswap
