// Decides which memory guest a VM's pages belong to; see SwapCache::accept_guest(). The Vm owns it,
// and only the shard's loop may use it, except for is_awaited().
#pragma once

#include "host/store/page_writer.h"
#include "io/guest_memory.h"

namespace tierswap {

class GuestClaims {
 public:
  GuestClaims(Loop& loop, VmState& state, IndexWriter& index_writer, PageWriter& writer);

  // As in SwapCache.
  bool accept(GuestClaim noted);
  GuestClaim claim() const;

  // Whether reads must wait until a guest is accepted.
  bool is_awaited() const { return is_awaited_; }
  Task<> accepted() { return accepted_.wait(); }
  // By how many pages an old disk exceeds the quota. Only the guest knows which are dead, so they
  // are not charged until it is accepted.
  uint64_t surplus_pages() const;

  // Until it is accepted, its own records would pass for another guest's.
  void note_attached() { is_awaited_ = is_awaited_ || state_.is_unclaimed(); }
  void before_free(PageRange pages);
  void note_detached() { has_refused_ = false; }

 private:
  void charge_surplus();
  void make_next_guest();

  Loop& loop_;
  VmState& state_;
  IndexWriter& index_writer_;
  PageWriter& writer_;
  uint32_t last_mark_ = 0;  // That this run has issued.
  uint64_t signature_ = 0;
  uint64_t accepted_swap_outs_ = 0;  // What the guest had noted, which no claim may take from it.
  bool has_refused_ = false;
  bool is_owner_ = false;  // If the refused guest is, only its count has kept it out.
  bool may_have_surplus_ = state_.spec.is_memory() && state_.table.untouched().is_lost();
  // Only a memory guest's claim shows that the disk has all of its swap-outs. A reboot takes that
  // claim, and a damaged last commit then passes for torn. So a former guest's pages are not
  // read until one is accepted.
  std::atomic<bool> is_awaited_ = state_.spec.is_memory() && state_.guest.mark() != 0;
  Signal accepted_;
};

}  // namespace tierswap
