// Decides who may use this node's free space. Every put is checked here, so no decision needs an
// owner's consent.
//
// An owner's *reservation* is this node's share of the space that the owner set aside when it
// admitted its VMs. A reservation is given only out of space that is neither used nor reserved. Its
// unused part is held back from everyone else, unless the owner overbooks: then it promises
// nothing, and counts only towards admission. Space that is not held back goes to whoever asks
// first.
//
// The *reserve* is something else: the part of the node that is never promised, and is kept for
// repairs, compactions and the journal. The index of a reservation's segments comes out of it, and
// no other owner's catalog, compaction or index may take the space that this will need.
//
// Once the pool has lost a node, the rest may be unable to honour every reservation. So as a last
// resort, a second copy, or a host that is still within its reservation, may also use what is held
// back.
//
// An owner's *grant* is what it uses, plus its share of the free space. Only reservations are
// journalled, and the shares are computed from the free space when they are asked for. Invariant:
// the grants never add up to more than the capacity, whatever a crash undoes.
#pragma once

#include "format/messages.pb.h"
#include "pool/owners/tuning.h"
#include "pool/store/segment_store.h"

namespace tierswap {

enum class Purpose : uint8_t {
  new_data,  // May use the owner's own reservation, and space that is not held back.
  reserved,  // New data within a reservation, as a last resort: also others' reservations.
  repair,    // A second copy, as a last resort: also others' reservations, and half of the reserve.
  compaction,  // Like new data, and nearly all of the reserve.
};

// The space outside the reserve. Only this can be reserved, or used for new data.
constexpr uint64_t grantable_part(uint64_t space) {
  return space - space / tuning::kPoolReserveDivisor;
}

class Grants {
 public:
  Grants(Journal& journal, const PoolState& state, SegmentStore& store);

  // Gives as much of the reservation as it can, and returns once that is durable. A request that a
  // later one has overtaken changes nothing.
  Task<> request(OwnerId owner, pb::GrantRequest wanted);
  Callback on_first_overbooking;  // Called once, after a request of a host that overbooks.

  // After this node lost its grants: keeps a reservation for an owner that has yet to ask again.
  void presume_reservation(OwnerId owner, uint64_t reservation);

  // Deletes the account of a retired host's shard, which uses no space any more.
  void forget(OwnerId retired);

  // Lets the owner use `bytes` more, whatever its grant. The caller takes them before it waits.
  Result<> admit(OwnerId owner, uint64_t bytes, Purpose purpose);

  // Whether a repair could still put this much on the disk.
  bool has_room_to_repair(uint64_t bytes) const {
    return store_.used() + bytes <= ceiling(Purpose::repair);
  }

  // The same for a packed copy, which frees its original at once.
  bool has_room_to_pack(uint64_t bytes) const {
    return store_.used() + bytes <= ceiling(Purpose::compaction);
  }

  uint64_t reserve_for_repairs() const { return ceiling(Purpose::repair) - grantable(); }

  pb::Credit credit(OwnerId owner) const;
  uint64_t reservation_due(OwnerId owner) const;  // Zero if the owner overbooks.
  uint64_t granted() const;                       // To all owners.
  uint64_t grantable() const { return ceiling(Purpose::new_data); }
  uint64_t room() const;  // Unused, outside the reserve.
  uint64_t room_for(OwnerId owner, Purpose purpose) const;
  // How many members have left since the owner last had its whole reservation.
  uint32_t uncovered_leavers(OwnerId owner) const;
  uint64_t room_for_catalog(OwnerId owner) const;
  // A full node needs releases most, so they may use an eighth of the reserve.
  uint64_t room_for_releases(OwnerId owner) const;
  uint64_t capacity() const;

 private:
  // Of one owner, or added up over all.
  struct Claims {
    uint64_t booked = 0;      // The reservation, or what is used if that is more.
    uint64_t guaranteed = 0;  // The unused part of a reservation that is not overbooked.
    uint64_t wanted = 0;      // What else the owner expects to use.
  };
  struct Account {
    Reservation reservation;
    uint64_t expected_use = 0;
    Claims claims;
    uint64_t reservation_durable_at = 0;  // By the time that so many commits have begun.
  };

  uint64_t space() const;
  uint64_t ceiling(Purpose purpose) const;
  uint64_t held_back() const { return total_.guaranteed - shortfall_; }
  uint64_t not_held_back(uint64_t ceiling) const;
  uint64_t held_for(OwnerId owner) const;
  uint64_t overdraft() const;
  uint64_t reserve_for(OwnerId owner) const;
  uint64_t index_room(uint64_t bytes) const;
  uint64_t excess_index(OwnerId owner) const;
  uint64_t grant_of(OwnerId owner) const;
  uint64_t max_reservation(const Account& account) const;
  void set_reservation(OwnerId owner, Reservation wanted);
  void recount(OwnerId owner);
  const Account& account_of(OwnerId owner) const;

  Journal& journal_;
  const PoolState& state_;
  const SegmentStore& store_;
  std::map<OwnerId, Account> accounts_;  // Has every owner that uses any space.
  Claims total_;
  // How much of the guaranteed reservations has gone to puts of last resort, and has not come back.
  // What a compaction takes from the reserve is not counted: an owner could otherwise take over
  // others' reservations by compacting into them, one reserve after another.
  uint64_t shortfall_ = 0;
  std::map<OwnerId, Serial> asked_;  // The number of its latest request since this process started.
};

}  // namespace tierswap
