// Shares out this node's space. An owner's grant is its floor or what it uses, whichever is more,
// and a spare part on top. The spare part is taken back at need. The unused part of a floor is lent
// to a repair that has nowhere else to go, and is then kept from all others' new data until it is
// back. Neither needs consent: every put is checked here.
//
// Invariant: the grants never add up to more than the capacity, in memory or after any prefix of
// the journal. Cuts are appended before the grant that they make room for.
#pragma once

#include "format/messages.pb.h"
#include "pool/segment_store.h"

namespace tierswap {

// How deep into the reserve a put may reach. Only a repair reaches into others' floors, and a copy
// counts as one only as a last resort.
enum class Purpose : uint8_t { new_data, repair, compaction };

// A sixteenth of a node's space is never promised.
constexpr uint64_t grantable_part(uint64_t space) { return space - space / 16; }

class Grants {
 public:
  Grants(Journal& journal, const PoolState& state, SegmentStore& store);

  // Gives as much as it can, and returns once the floor is durable. The spare part need not be:
  // to lose it in a crash is no worse than to have it cut.
  Task<> request(OwnerId owner, pb::GrantRequest wanted);

  // After this node lost its grants: keeps a floor for an owner that has yet to ask again.
  void presume_floor(OwnerId owner, uint64_t floor);

  // Closes the account of a retired host's shard, which uses no space any more.
  void forget(OwnerId retired);

  // Lets the owner use `bytes` more, granting them on the spot if need be. The caller takes them
  // before it waits.
  Result<> admit(OwnerId owner, uint64_t bytes, Purpose purpose);

  // Whether a repair could still put this much on the disk, whoever's it is.
  bool has_room_to_repair(uint64_t bytes) const {
    return store_.used() + bytes <= ceiling(Purpose::repair);
  }

  pb::Credit credit(OwnerId owner) const;
  uint64_t floor_due(OwnerId owner) const;  // With what is lent.
  uint64_t granted() const { return total_.firm + total_.spare; }
  uint64_t room() const;  // Unused, outside the reserve.
  uint64_t room_for_catalog(OwnerId owner) const;
  uint64_t capacity() const;

 private:
  using Spares = std::map<OwnerId, uint64_t>;
  struct Parts {
    uint64_t firm = 0;
    uint64_t spare = 0;
    uint64_t owed = 0;  // What a floor that was lent would add to the firm part. Not granted.
  };
  struct Account {
    Allowance allowance;
    Parts parts;
    uint64_t floor_durable_at = 0;  // By the time that so many commits have begun.
  };

  uint64_t ceiling(Purpose purpose) const;
  Parts parts_of_others(OwnerId owner) const;
  uint64_t room_for(OwnerId owner, Purpose purpose) const;
  Spares spares_of_others(OwnerId owner) const;
  void grant(OwnerId owner, uint64_t floor, uint64_t spare);
  void cut_spares(const Spares& spares, uint64_t level);
  void borrow_floors(OwnerId borrower, uint64_t bytes);
  void set(OwnerId owner, Allowance allowance);
  void recount(OwnerId owner);
  Allowance allowance(OwnerId owner) const;

  Journal& journal_;
  const PoolState& state_;
  const SegmentStore& store_;
  std::map<OwnerId, Account> accounts_;  // Has every owner that uses any space.
  Parts total_;  // Kept up, so that only a node that is short of space looks at all accounts.
  std::set<OwnerId> asked_;  // Since this process started.
};

}  // namespace tierswap
