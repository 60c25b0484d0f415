// What a shard gives each of a VM's two front ends, besides the SwapSpace that they have in common.
// The shard owns all of it, and only the shard's loop may use it, except where noted. The backends
// are handles: they may be copied, and are valid until the shard closes the VM.
#pragma once

#include "base/histogram.h"
#include "host/lease/lease.h"
#include "host/swap/eviction_window.h"
#include "host/swap/memory_budget.h"
#include "host/swap/page_copy.h"
#include "host/swap/sealed_page.h"
#include "host/swap/stall_meter.h"
#include "host/swap/swap_space.h"
#include "host/swap/swap_throttle.h"
#include "io/guest_memory.h"

namespace tierswap {

// Lets the NBD export act around a read: fetch its page early, see that it would block, or keep it.
class ReadHints {
 public:
  virtual ~ReadHints() = default;

  // Brings a stored page into the DRAM tier, in the background.
  virtual void prefetch(PageNo page) = 0;
  // False if reading the page would now wait for an unreachable pool. This is an estimate, and any
  // thread may ask for it.
  virtual bool is_readable(PageNo page) const = 0;
  // Offers the contents of a direct read to the nearer tiers, unless the page has changed since.
  virtual void consider_keeping(const PageCopy& read) = 0;
};

// Reads pages from any tier on the caller's own thread, without waiting for the shard's
// loop. The caller must keep each page from being swapped out or freed meanwhile, or it may get the
// earlier contents. A page that cannot be read this way is left to SwapSpace::swap_in().
class DirectReader {
 public:
  virtual ~DirectReader() = default;

  // Any thread may call these three.
  virtual PageCopy locate(PageNo page) = 0;
  // For a copy in the pool: sends a request for its record. Null if that cannot be done at once.
  virtual AwaitRecord ask_pool(const PageCopy& copy) = 0;
  // Fills in the contents that it can read locally, or can take from a copy's record. It runs
  // `meanwhile` as Nvm::read_here() does.
  virtual void read_here(std::span<PageCopy> copies, Callback meanwhile) = 0;

  // Counts such a read afterwards, for the page's heat and for the metrics.
  virtual void note_swap_in(PageNo page, Need need, Tier from, Duration took) = 0;
  // Offers what was read from the pool for promotion. The page must not have changed since.
  virtual void consider_promoting(PageNo page, const PackedPage& contents) = 0;
};

// Swaps out many pages at a time, and leaves the shard's loop little to do for each.
class BatchWriter {
 public:
  virtual ~BatchWriter() = default;

  // Any thread may call it. The contents are not zeros, and the salt is random.
  virtual SealedPage seal(PageNo page, PackedPage contents, uint32_t salt) = 0;
  // The same for many pages, in their order, and with fewer copies. It may leave out the contents.
  virtual std::vector<SealedPage> seal_batch(std::span<const PageToSeal> pages, uint32_t salt) {
    std::vector<SealedPage> sealed;
    for (const auto& [page, packed] : pages) sealed.push_back(seal(page, {Bytes(packed)}, salt));
    return sealed;
  }
  // As SwapSpace::swap_out() for the first of these distinct pages. It also stores those after it
  // for which there is room at once. Returns how many are durable; the rest are unchanged.
  // At the quota, a memory guest first waits about a second for room.
  virtual Task<Result<size_t>> swap_out(std::span<const SealedPage> pages, Time deadline) = 0;
};

// The stored copies of the pages that are resident in a memory guest. As in the kernel's swap
// cache, keeping such a copy saves a write if the page is evicted unchanged. Between
// note_resident() and note_evicting() the shard may drop the copy, which then reads as zeros.
class SwapCache {
 public:
  virtual ~SwapCache() = default;

  // A recovery on an old disk may have kept several versions of a page. This keeps the one that the
  // guest has saved, as its notes say, or else the pool's. Call it before accept_guest().
  using SavedVersions = std::function<Version(PageNo)>;
  virtual Task<> choose_pages(SavedVersions /*saved*/) { co_return; }
  // Whether a recovery has kept more pages from an old disk than the VM's present quota. At least
  // so many are dead, and they are not charged, but only the guest knows which. So it frees those
  // before it is accepted. Until then nothing is read or added.
  virtual bool has_surplus() const = 0;
  // A guest's swap-outs are not recorded off this machine, and it can write what it likes in its
  // notes. So before anything is read or stored for it, its claim must show that the stored pages
  // may be its own, and that the disk has every swap-out which it counts. If not, it
  // gets a new claim, but only once the VM has no page left. Returns whether it now has one.
  // After a refusal, or a start with a former guest's pages, swap-ins wait until one is accepted.
  virtual bool accept_guest(GuestClaim noted) = 0;
  // As of the last swap-out that is durable. The guest notes it before it gives up the page.
  virtual GuestClaim claim() const = 0;
  // The accepted guest has noted the version of each saved page, and will never take another (see
  // pager/page_versions.h). Until it detaches, no change to its pages waits for the pool.
  virtual void note_guest_checks_versions() = 0;

  // Whether the host has recovered, and changed nothing since. The disk that it took for lost may
  // then come back with every page. Once this is false, it stays so.
  virtual bool may_be_on_wrong_disk() const { return false; }

  // Call it once the page is installed in the guest.
  virtual void note_resident(PageNo page, Need need) = 0;
  // Call it before the page's eviction starts.
  virtual void note_evicting(PageNo page) = 0;
  // Begins to do as note_evicting() for every page, when the guest detaches.
  virtual void note_detached() = 0;
  // A new pager calls this first. It returns once that is done. Until then, nothing may be swapped
  // out or noted as resident.
  virtual Task<> await_detached() = 0;
  // The version of the page's stored copy, if it has one.
  virtual Version version_of(PageNo page) const = 0;
  // A stored copy may go bad unnoticed while its page is resident, so these two read it again.
  // Any thread may call the first. It gives contents to each copy that names a page and its version
  // and has a good record on local NVM.
  virtual void check_local_copies(std::span<PageCopy> copies) = 0;
  // The contents of that version, if a pool node promptly sends a good record of it.
  virtual Task<std::optional<PackedPage>> check_pool_copy(PageNo page, Version version) = 0;
  // Swaps out a page that still equals `version` and has just been checked, without a write.
  // Returns false if that copy has been dropped or may have been lost, and a real swap-out is
  // needed.
  virtual bool swap_out_unchanged(PageNo page, Version version, const PackedPage& contents) = 0;
};

// Tells a pager which requests would block, so that it can pick other pages or slow down.
class Backpressure {
 public:
  virtual ~Backpressure() = default;

  // Whether the page is in the pool, or on its way there.
  virtual bool is_in_pool(PageNo page) const = 0;
  // Whether changing the page would now wait for the pool. This is an estimate.
  virtual bool is_unreachable(PageNo page) const = 0;
  // As in ReadHints.
  virtual bool is_readable(PageNo page) const = 0;
  // Whether swap-outs, of any VM of the shard, are waiting for free space.
  virtual bool is_out_of_space() const = 0;
  // Whether they have been waiting for so long that optional work must stop.
  virtual bool is_overloaded() const = 0;
};

// The measurements that only a front end can take.
struct FrontEndMetrics {
  Histogram&
      swap_out_latency;  // From a write's arrival, or a victim's choice, until it is durable.
  PrefetchCounts& prefetches;
  Duration& guest_wait;  // The total time that the guest has waited for swap-ins.
  StallMeter& stall;     // For the waits for a frame. The shard adds the other waits itself.
};

// For the NBD export.
struct DiskBackend {
  SwapSpace& space;
  DirectReader& direct;
  BatchWriter& batches;
  ReadHints& hints;
  Lease& lease;
  SwapThrottle::Account& throttle;
  Policy& policy;
  FrontEndMetrics metrics;
};

// For the pager.
struct MemoryBackend {
  SwapSpace& space;
  DirectReader& direct;
  BatchWriter& batches;
  SwapCache& cache;
  Backpressure& backpressure;
  MemoryBudget& budget;
  EvictionWindow& window;
  SwapThrottle::Account& throttle;
  Policy& policy;
  FrontEndMetrics metrics;
};

// What a shard hands out when it opens a VM. Both backends have the same space.
struct VmBackends {
  DiskBackend disk;
  MemoryBackend memory;

  SwapSpace& space() const { return disk.space; }
};

}  // namespace tierswap
