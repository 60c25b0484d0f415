#include "pool/owners/grants.h"

#include <algorithm>

#include "base/rare_path.h"
#include "pool/store/changes.h"

namespace tierswap {
namespace {

uint64_t excess(uint64_t amount, uint64_t over) { return amount - std::min(amount, over); }

// What one claim gets if all of them must fit into `available`.
uint64_t share(uint64_t claim, uint64_t all_claims, uint64_t available) {
  if (all_claims <= available) return claim;
  return static_cast<uint64_t>(static_cast<__uint128_t>(claim) * available / all_claims);
}

}  // namespace

Grants::Grants(Journal& journal, const PoolState& state, SegmentStore& store)
    : journal_(journal), state_(state), store_(store) {
  for (const auto& [owner, reservation] : state.reservations())
    accounts_[owner].reservation = reservation;
  for (const OwnerId owner : store.owners()) accounts_.try_emplace(owner);
  for (const auto& [owner, account] : accounts_) recount(owner);
  shortfall_ = std::min(overdraft(), total_.guaranteed);
  store.on_use_changed([this](OwnerId owner) { recount(owner); });
}

Task<> Grants::request(OwnerId owner, pb::GrantRequest wanted) {
  if (decode(wanted.number()) < asked_[owner]) co_return;
  asked_[owner] = decode(wanted.number());
  accounts_[owner].expected_use =
      store_.used_by(owner) + std::min(wanted.advance_bytes(), capacity());
  const Reservation& held = accounts_[owner].reservation;
  const uint32_t covered = held.bytes == 0 ? state_.leavers() : held.leavers_covered;
  set_reservation(owner, {.bytes = wanted.reservation_bytes(),
                          .overbooked = wanted.overbooked(),
                          .leavers_covered = std::max(covered, wanted.leavers_covered())});
  if (wanted.overbooked() && on_first_overbooking) std::exchange(on_first_overbooking, nullptr)();
  if (journal_.commits_begun() < accounts_[owner].reservation_durable_at)
    co_await journal_.durable();
}

void Grants::presume_reservation(OwnerId owner, uint64_t reservation) {
  if (state_.is_retired(owner)) return;
  if (!asked_.contains(owner) && reservation > reservation_due(owner))
    set_reservation(owner, {.bytes = reservation});
}

void Grants::forget(OwnerId retired) {
  ensure(store_.used_by(retired) == 0, "a retired host's segments are dropped first");
  Account& account = accounts_[retired];
  account.reservation = {};
  account.expected_use = 0;
  recount(retired);
  accounts_.erase(retired);
  asked_.erase(retired);
}

uint64_t Grants::max_reservation(const Account& account) const {
  const uint64_t unbooked = excess(grantable(), total_.booked - account.claims.booked);
  return std::max(unbooked, account.reservation.bytes);
}

void Grants::set_reservation(OwnerId owner, Reservation wanted) {
  Account& account = accounts_[owner];
  wanted.bytes = std::min(wanted.bytes, max_reservation(account));
  if (account.reservation != wanted) {
    account.reservation = wanted;
    journal_.append(pool_change::reservation(owner, wanted));
    // The change joins the next commit, which has ended when the one after begins.
    account.reservation_durable_at = journal_.commits_begun() + 2;
  }
  // If the owner has stopped overbooking, others may be using its reservation.
  const uint64_t overdraft_before = overdraft();
  recount(owner);
  shortfall_ = std::min(shortfall_ + excess(overdraft(), overdraft_before), total_.guaranteed);
}

Result<> Grants::admit(OwnerId owner, uint64_t bytes, Purpose purpose) {
  if (bytes > room_for(owner, purpose)) {
    return fail(Code::no_space,
                "all of this pool node's space is used or reserved; add a pool node");
  }
  // A repair takes the reserve last, since hosts pause their uploads while that is in use.
  const uint64_t limit = purpose == Purpose::repair ? grantable() : ceiling(purpose);
  const uint64_t from_others = std::min(held_back() - held_for(owner),
                                        excess(bytes, held_for(owner) + not_held_back(limit)));
  if (from_others > 0) rare_path<"grants: a put of last resort uses another's reservation">();
  shortfall_ += from_others;
  return {};
}

uint64_t Grants::room_for(OwnerId owner, Purpose purpose) const {
  const bool is_last_resort = purpose == Purpose::reserved || purpose == Purpose::repair;
  return not_held_back(ceiling(purpose)) + (is_last_resort ? held_back() : held_for(owner));
}

// The most that the journal grows by when this many bytes are stored, which is when every segment
// is one block. That is about half of the reserve with blocks of 16 KiB. Smaller blocks are given
// no more, which is enough for segments of 7 blocks.
uint64_t Grants::index_room(uint64_t bytes) const {
  const uint64_t blocks = divide_up(bytes, journal_.extent_bytes());
  return std::min(Journal::room_for_state(PoolState::checkpoint_bytes_for(blocks, blocks)),
                  bytes / 32);
}

// The part of the owner's index that index_room() does not cover. It counts against the owner's
// own reservation, or else it would come out of the others'.
uint64_t Grants::excess_index(OwnerId owner) const {
  const uint64_t used = store_.used_by(owner);
  const uint64_t checkpoint =
      PoolState::checkpoint_bytes_for(store_.segments_of(owner), used / journal_.extent_bytes());
  return excess(Journal::room_for_state(checkpoint), index_room(used));
}

uint64_t Grants::not_held_back(uint64_t ceiling) const {
  return excess(ceiling, store_.used() + held_back());
}

uint64_t Grants::held_for(OwnerId owner) const {
  return std::min(account_of(owner).claims.guaranteed, held_back());
}

// By how much the node is too small for what it stores and has guaranteed.
uint64_t Grants::overdraft() const {
  return excess(store_.used() + total_.guaranteed, grantable());
}

// Space that is freed goes to the reserve first, then to the reservations, and then to anyone.
void Grants::recount(OwnerId owner) {
  Account& account = accounts_[owner];
  const uint64_t used = store_.used_by(owner);
  Claims now{.booked = std::max(account.reservation.bytes, used),
             .guaranteed = excess(reservation_due(owner), used + excess_index(owner))};
  now.wanted = std::max(now.booked, account.expected_use) - used - now.guaranteed;
  const Claims before = std::exchange(account.claims, now);
  total_.booked += now.booked - before.booked;
  total_.guaranteed += now.guaranteed - before.guaranteed;
  total_.wanted += now.wanted - before.wanted;
  shortfall_ = std::min({shortfall_, overdraft(), total_.guaranteed});
}

const Grants::Account& Grants::account_of(OwnerId owner) const {
  static const Account kNone;
  const auto found = accounts_.find(owner);
  return found == accounts_.end() ? kNone : found->second;
}

uint64_t Grants::reservation_due(OwnerId owner) const {
  const Reservation& reservation = account_of(owner).reservation;
  return reservation.overbooked ? 0 : reservation.bytes;
}

uint32_t Grants::uncovered_leavers(OwnerId owner) const {
  if (reservation_due(owner) == 0) return 0;
  return excess(state_.leavers(), account_of(owner).reservation.leavers_covered);
}

uint64_t Grants::grant_of(OwnerId owner) const {
  const Claims& claims = account_of(owner).claims;
  return store_.used_by(owner) + share(claims.guaranteed, total_.guaranteed, held_back()) +
         share(claims.wanted, total_.wanted, not_held_back(grantable()));
}

uint64_t Grants::granted() const {
  uint64_t sum = 0;
  for (const auto& [owner, account] : accounts_) sum += grant_of(owner);
  return sum;
}

// How full the node may become through a put of this kind.
uint64_t Grants::ceiling(Purpose purpose) const {
  switch (purpose) {
    case Purpose::new_data:
    case Purpose::reserved:
      return grantable_part(space());
    case Purpose::repair:
      return space() - space() / tuning::kHeadroomAfterRepairDivisor;
    case Purpose::compaction:
      return excess(space(), std::max(space() / tuning::kHeadroomAfterCompactionDivisor,
                                      tuning::kMinHeadroomAfterCompactionBytes));
  }
  std::unreachable();
}

pb::Credit Grants::credit(OwnerId owner) const {
  const Account& account = account_of(owner);
  pb::Credit credit;
  credit.set_reservation_bytes(account.reservation.bytes);
  credit.set_max_reservation_bytes(max_reservation(account));
  credit.set_used_bytes(store_.used_by(owner));
  credit.set_granted_bytes(grant_of(owner));
  credit.set_block_bytes(journal_.extent_bytes());
  credit.set_others_bytes(total_.booked - account.claims.booked);
  credit.set_room_bytes(room_for(owner, Purpose::new_data));
  credit.set_held_bytes(held_for(owner));
  credit.set_all_used_bytes(store_.used());
  credit.set_last_resort_room_bytes(room_for(owner, Purpose::reserved));
  // The journal grows as the node fills, so an unused reservation can exceed the space that is
  // left. Owners pause their uploads by this figure, to keep room for compaction, so it must be
  // real.
  credit.set_compaction_room_bytes(std::min(room_for(owner, Purpose::compaction),
                                            excess(ceiling(Purpose::compaction), store_.used())));
  credit.set_reserve_bytes(reserve_for(owner));
  return credit;
}

// What the owner's compactions can count on. While others' reservations lie unused, the index of
// the filled ones sits in the reserve, and no compaction would give that room back.
uint64_t Grants::reserve_for(OwnerId owner) const {
  const uint64_t taken_by_index =
      std::min({Journal::room_for_state(state_.checkpoint_bytes()), excess(overdraft(), shortfall_),
                held_back() - held_for(owner)});
  return excess(ceiling(Purpose::compaction), grantable() + taken_by_index);
}

uint64_t Grants::room() const { return excess(grantable(), store_.used()); }

uint64_t Grants::room_for_catalog(OwnerId owner) const {
  const uint64_t for_others = held_back() - held_for(owner);
  return excess(space(), store_.used() + for_others + index_room(for_others));
}

uint64_t Grants::room_for_releases(OwnerId owner) const {
  return not_held_back(grantable() + (space() - grantable()) / 8) + held_for(owner);
}

uint64_t Grants::space() const { return journal_.data_extents() * journal_.extent_bytes(); }

uint64_t Grants::capacity() const { return journal_.extent_count() * journal_.extent_bytes(); }

}  // namespace tierswap
