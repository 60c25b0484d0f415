#include "host/shard/guest_claims.h"

#include "host/recovery/kept_pages.h"

namespace tierswap {

GuestClaims::GuestClaims(Loop& loop, VmState& state, IndexWriter& index_writer, PageWriter& writer)
    : loop_(loop), state_(state), index_writer_(index_writer), writer_(writer), accepted_(loop) {
  state.pending_guest = state.guest;
  state.guest_mark = state.guest.mark();
}

// A recovery does not know whose pages it has found, so any guest that this VM has had may claim
// them. That guest can read only the records that carry its own mark. The count keeps out one that
// has swapped out since the recovery, on a later state of this disk or on another, and one whose
// swap-outs the lost disk had missed.
//
// A new guest waits until the pool's catalog lists no dead page of the last one. A recovery would
// otherwise offer that guest its dead pages.
bool GuestClaims::accept(GuestClaim noted) {
  const VmState::Guest known = state_.pending_guest;
  const uint64_t signature = state_.cipher.sign_guest(noted.guest);
  const bool is_signed =
      noted.guest != 0 && (noted.signature == signature || noted.signature == ~signature);
  const bool was_missed =
      noted.swap_outs > known.missed_after && noted.swap_outs <= known.missed_up_to;
  is_owner_ = is_signed && (state_.is_unclaimed() || noted.guest == known.id);
  if (is_owner_ && state_.is_unclaimed() && !was_missed && noted.swap_outs <= known.swap_outs) {
    index_writer_.set_guest(state_, {noted.guest, noted.swap_outs});
  } else if (!is_signed || noted.guest != known.id || noted.swap_outs > known.swap_outs) {
    // One that has swapped out is refused once even by an empty VM, or it would lose its claim.
    const bool has_claim = is_signed && noted.swap_outs > 0 && !has_refused_;
    has_refused_ = has_claim || state_.has_pages() || writer_.has_listed_pages(state_.id());
    is_awaited_ = has_refused_;
    if (has_refused_) return false;
    // One that counts on no swap-out keeps its id, which another disk may know it by.
    if (is_signed && noted.swap_outs == 0) {
      index_writer_.set_guest(state_, {noted.guest});
    } else {
      make_next_guest();
    }
  }
  state_.guest_mark = state_.pending_guest.mark();
  state_.is_disowned = false;
  charge_surplus();
  is_awaited_ = has_refused_ = false;
  accepted_.notify();
  // Inverted, so that release 0.1.0 refuses it: that would recover dead pages, and check no
  // version.
  signature_ = ~state_.cipher.sign_guest(state_.pending_guest.id);
  accepted_swap_outs_ = state_.pending_guest.id == noted.guest ? noted.swap_outs : 0;
  return true;
}

GuestClaim GuestClaims::claim() const {
  const uint64_t guest = state_.pending_guest.id;
  return {guest, signature_,
          state_.guest.id == guest ? state_.guest.swap_outs : accepted_swap_outs_};
}

uint64_t GuestClaims::surplus_pages() const {
  const uint64_t used = state_.used_pages();
  return may_have_surplus_ ? used - std::min(used, state_.spec.quota_bytes() / kPageSize) : 0;
}

// The guest needs what is left. It has freed the rest.
void GuestClaims::charge_surplus() {
  if (surplus_pages() > 0) {
    pb::HostChange change;
    raise_quota(change, state_.spec, state_.used_pages());
    state_.spec.set_quota_bytes(state_.used_pages() * kPageSize);
    index_writer_.append(change);
  }
  may_have_surplus_ = false;
}

// A refused guest must not wait for a third witness or etcd. A recovery may then find these pages
// again, so they first pass to a guest that does not exist. Their own could otherwise return and
// change one. Their own guest may still waive its count, until it frees them all.
void GuestClaims::before_free(PageRange pages) {
  if (is_owner_ && pages.count < state_.table.pages()) return;
  if (has_refused_ && state_.spec.is_memory() && writer_.lacks_third_record() &&
      !std::exchange(state_.is_disowned, true))
    make_next_guest();
}

// Marks count up, so that a hypervisor cannot collect claims until one matches its successor's. As
// versions do, they start at a random point in each run: another copy of this disk may have gone on
// from the same mark.
void GuestClaims::make_next_guest() {
  const uint64_t random = loop_.random();
  last_mark_ = (last_mark_ != 0 ? last_mark_ + 2 : random) | 1;
  index_writer_.set_guest(state_,
                          {.id = VmState::Guest::kWholeId | random >> 32 << 32 | last_mark_});
}

}  // namespace tierswap
