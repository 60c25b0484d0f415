// Accepts the owners' catalogs, which list their current pool pages. Only each owner's highest
// catalog is kept, until its host is retired.
//
// A catalog that comes in parts is put together in a *draft*, which replaces the catalog when the
// last part has come. Nothing else ever reads a draft, so it may be discarded at any time.
//
// A catalog is stored in the journal, outside any grant. Invariant: it grows only into space that
// nobody uses and no other owner has reserved, except for kCatalogOverdraftBytes and a draft.
#pragma once

#include "pool/owners/fences.h"
#include "pool/owners/grants.h"

namespace tierswap {

// Whether the owner has signed just this catalog. Only a host that is broken into sends any other.
// It is then kept, but not offered to other nodes, which would refuse it for ever.
bool is_authentic(Signer& signer, OwnerId owner, const HeldCatalog& catalog);

class Catalogs {
 public:
  Catalogs(Loop& loop, Signer& signer, Journal& journal, const PoolState& state, Fences& fences,
           const Grants& grants);

  // On success, this catalog or a higher one is durable with the next commit, unless more parts
  // follow. `conflict`: the update builds on something that this node does not have.
  Result<> add(OwnerId owner, const pb::CatalogUpdate& update);
  // The same for an update that another pool node has made, and not the owner. It is refused unless
  // it results in a catalog that the owner has signed.
  Result<> add_from_peer(OwnerId owner, const pb::CatalogUpdate& update);

  // For a difference that has been acknowledged already, so that no lack of room may refuse it.
  void add_acknowledged(OwnerId owner, const pb::CatalogUpdate& difference);
  bool has_room_for(OwnerId owner, uint64_t growth) const {
    return Journal::room_for_state(growth) <= grants_.room_for_catalog(owner);
  }

  // Pending or durable. For a retired host it is above every number, so none of its catalogs is
  // taken in or looked for.
  Serial highest(OwnerId owner) const;

  Serial highest_durable(OwnerId owner) const { return state_.catalog_of(owner).number(); }

  void forget(OwnerId retired);

 private:
  struct Pending {
    Serial number;
    uint64_t bytes = 0;  // Of all the owner's updates that the state does not show yet.
  };
  struct Draft {
    CatalogCursor cursor;  // Zero for one from before a restart, which nobody can continue.
    Time extended_at;
    std::optional<Future<>> applied;  // Its latest part.
  };

  Result<> add_part(OwnerId owner, const pb::CatalogUpdate& update);
  void discard_abandoned_drafts();
  Result<> find_room(OwnerId owner, const HeldCatalog& target, const pb::CatalogUpdate& update);
  void note_pending(OwnerId owner, const pb::CatalogUpdate& update);

  Loop& loop_;
  Signer& signer_;
  Journal& journal_;
  const PoolState& state_;
  Fences& fences_;
  const Grants& grants_;
  std::map<OwnerId, Pending> pending_;
  std::map<OwnerId, Draft> drafts_;
  std::map<OwnerId, uint64_t> fitted_bytes_;  // The size of each catalog when it last had room.
};

}  // namespace tierswap
