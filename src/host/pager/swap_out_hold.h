// Keeps a guest that only reads from storing a page while its host may be on the wrong disk. The
// right disk would lack that page, and would count as old from then on. It belongs to one Evictor,
// on that pager's loop.
//
// The pages that the guest had before this pager may have no stored copy, so they stay. It runs in
// its other frames, whose pages leave without a write unless it has changed them. The first such
// write ends the hold, as does any other change on the host, or a need for the guest's memory.
#pragma once

#include <functional>

#include "host/pager/frames.h"

namespace tierswap {

class SwapOutHold {
 public:
  SwapOutHold(Loop& loop, const MemoryBackend& backend, Frames& frames)
      : loop_(loop), cache_(backend.cache), budget_(backend.budget), frames_(frames) {}

  // Call it once the guest's pages have been adopted, and rank them only when it has returned.
  // `frames_owed` is what the budget wants back from this guest.
  Task<> run(std::function<uint32_t()> frames_owed);
  bool is_on() const { return is_on_; }

  // While it is on. No frame is kept vacant ahead of need, since that would take a page from the
  // guest just as it has come.
  bool is_out_of_frames() const { return frames_.vacant() <= 0 && !frames_.has_overdraft(); }
  // If the guest has too few pages that can leave, it gets more frames instead.
  std::vector<PageNo> choose_victims();
  // As Frames::keep(). But while it is on, only a page's contents show that it has changed.
  void keep(PageNo page);

 private:
  bool must_shrink(uint32_t frames_owed);

  Loop& loop_;
  const SwapCache& cache_;
  MemoryBudget& budget_;
  Frames& frames_;
  bool is_on_ = cache_.may_be_on_wrong_disk();
  uint32_t adopted_pages_ = 0;
  std::pair<uint32_t, uint64_t> at_last_choice_;  // The frames held, and the arrivals.
  Time stuck_since_;                              // Since when those have stayed the same.
};

}  // namespace tierswap
