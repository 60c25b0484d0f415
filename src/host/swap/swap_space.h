// One VM's swap, as the front ends see it. It belongs to its shard's loop.
//
// Changes to one page that overlap in time take effect in either order, so a front end that needs
// an order waits for the first. A change that fails has changed nothing. A task may be destroyed at
// any wait: its change is then either dropped, or already ordered before all that are made later.
#pragma once

#include "base/result.h"
#include "base/task.h"
#include "format/common.pb.h"
#include "format/packed_page.h"
#include "host/placement/policy.h"
#include "host/swap/backlog.h"

namespace tierswap {

struct SwappedIn {
  Version version = Version::none;  // None for a page of zeros.
  PackedPage contents;
};

class SwapSpace {
 public:
  virtual ~SwapSpace() = default;

  virtual const pb::VmSpec& spec() const = 0;
  virtual Policy& policy() = 0;
  virtual uint64_t used_pages() const = 0;

  // The last acknowledged contents as of the instant that it returns. Waits for an unreachable pool
  // for as long as it takes. Fails only with `lost`.
  virtual Task<Result<SwappedIn>> swap_in(PageNo page, Need need) = 0;

  // Returns once durable. Fails with `over_quota` at once, or with `no_space` when room or the pool
  // has been out of reach for as long as the deadline allowed; slow moves only delay it. A page of
  // zeros is freed instead.
  virtual Task<Result<>> swap_out(PageNo page, PackedPage contents, Time deadline) = 0;

  // Returns once the pages durably read as zeros. After a failure some may have been freed.
  virtual Task<Result<>> free(PageRange pages, Time deadline) = 0;

  // Brings a stored page into the DRAM tier, in the background.
  virtual void prefetch(PageNo page) = 0;

  // Whether the page has a stored copy; or else reads as zeros, with no change under way.
  virtual bool is_stored(PageNo page) const = 0;
  virtual bool is_zero(PageNo page) const = 0;
  // Whether reading or changing the page would now have to wait for an unreachable pool.
  virtual bool is_cut_off(PageNo page) const = 0;
  // The same for reading alone, which one pool node is enough for. Both are estimates.
  virtual bool is_readable(PageNo page) const { return !is_cut_off(page); }
  // Whether swap-outs, of any VM, are waiting for room.
  virtual bool is_short_of_room() const = 0;
  virtual Backlog& backlog() = 0;  // The whole shard's.

  // Sets `is_memory` in the spec, by a change that is ordered before all later ones.
  virtual void record_as_memory() = 0;

  // For memory guests alone. From lend() to reclaim() the guest's memory holds the page, so its
  // stored copy is spare and may be dropped, and then reads as zeros. Lend once the page is
  // installed; reclaim before its eviction starts, and for every page when the guest detaches.
  virtual void note_resident(PageNo page, Need need) = 0;
  virtual void note_evicting(PageNo page) = 0;
  // Swaps out a reclaimed page that still equals `version`, with no write. False if that copy has
  // gone, and a real swap-out is needed.
  virtual bool swap_out_unchanged(PageNo page, Version version, const PackedPage& contents) = 0;

  // What only a front end can measure.
  virtual void count_swap_out(Duration since_chosen) = 0;
  virtual void count_wait(Duration guest_waited) = 0;
};

}  // namespace tierswap
