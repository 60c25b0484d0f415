#include "pool/owners/catalogs.h"

#include "base/rare_path.h"
#include "pool/owners/tuning.h"
#include "pool/store/changes.h"

namespace tierswap {

namespace {

std::unexpected<Error> not_as_signed() {
  return fail(Code::conflict, "that is not the catalog which its host has signed; send all of it");
}

}  // namespace

bool is_authentic(Signer& signer, OwnerId owner, const HeldCatalog& catalog) {
  return catalog.matches_digest() && is_signed(signer, owner, catalog.head());
}

Catalogs::Catalogs(Loop& loop, Signer& signer, Journal& journal, const PoolState& state,
                   Fences& fences, const Grants& grants)
    : loop_(loop),
      signer_(signer),
      journal_(journal),
      state_(state),
      fences_(fences),
      grants_(grants) {
  for (const auto& [owner, draft] : state.drafts().all()) drafts_[owner].extended_at = Time::min();
}

Result<> Catalogs::add(OwnerId owner, const pb::CatalogUpdate& update) {
  if (!is_within_limits(update.catalog()))
    return fail(Code::invalid, "the catalog has an entry that is larger than any host makes");
  if (number_of(update) <= highest(owner)) return {};
  discard_abandoned_drafts();
  std::erase_if(pending_, [this](const auto& entry) {
    return entry.second.number <= state_.catalog_of(entry.first).number();
  });
  if (continues_draft(update) || is_unfinished(update)) return add_part(owner, update);

  // A difference names all that has changed since its base, so it fits any catalog in between.
  if (has_base(update) && decode(update.base()) > highest(owner)) {
    return fail(Code::conflict, "this node lacks the catalog's base; send the whole catalog");
  }
  if (const auto found = find_room(owner, state_.catalog_of(owner), update); !found) return found;
  add_acknowledged(owner, update);
  return {};
}

void Catalogs::add_acknowledged(OwnerId owner, const pb::CatalogUpdate& difference) {
  if (number_of(difference) <= highest(owner)) return;
  if (highest(owner) <= highest_durable(owner)) pending_.erase(owner);
  note_pending(owner, difference);
  journal_.append(pool_change::catalog(owner, difference));
}

// A difference is checked against the durable catalog, so no other may be pending.
Result<> Catalogs::add_from_peer(OwnerId owner, const pb::CatalogUpdate& update) {
  if (number_of(update) <= highest(owner)) return {};
  if (!is_signed(signer_, owner, update.catalog()))
    return fail(Code::invalid, "the catalog lacks its host's signature");
  if (!continues_draft(update) && !is_unfinished(update)) {
    if (has_base(update) && highest(owner) > highest_durable(owner))
      return fail(Code::conflict, "this node is storing another catalog; try again");
    if (!state_.catalog_of(owner).would_match_digest(update)) return not_as_signed();
  }
  return add(owner, update);
}

// Several nodes may send the same owner's catalog at once. If each could displace the draft, none
// would finish.
Result<> Catalogs::add_part(OwnerId owner, const pb::CatalogUpdate& update) {
  const auto draft = drafts_.find(owner);
  if (continues_draft(update) || has_base(update)) {
    if (draft == drafts_.end() || !has_base(update) ||
        draft->second.cursor != CatalogCursor{decode(update.base()), decode(update.after())}) {
      rare_path<"catalogs: a part without its draft">();
      return fail(Code::conflict, "this node lacks the catalog's earlier parts; send them again");
    }
  } else if (draft != drafts_.end() && number_of(update) <= draft->second.cursor.base &&
             loop_.now() < draft->second.extended_at + tuning::kDraftPriorityTime) {
    return fail(Code::conflict, "this node is receiving that catalog, or a later one");
  }
  // Also the owner's own last part is checked, since a peer may have sent the earlier ones.
  if (!is_unfinished(update)) {
    const std::optional<Future<>>& applied = draft->second.applied;
    if (!applied || !applied->await_ready() ||
        !state_.drafts().of(owner).would_match_digest(update))
      return not_as_signed();
  }
  if (const auto found = find_room(owner, state_.drafts().of(owner), update); !found) return found;
  drafts_.erase(owner);
  if (!is_unfinished(update)) {
    rare_path<"catalogs: a draft is completed">();
    note_pending(owner, update);
  }
  journal_.append(pool_change::draft(owner, update));
  if (!is_unfinished(update)) journal_.append(pool_change::adopt_draft(owner));
  if (is_unfinished(update))
    drafts_.emplace(owner, Draft{cursor_after(update), loop_.now(), journal_.durable()});
  return {};
}

void Catalogs::discard_abandoned_drafts() {
  std::erase_if(drafts_, [this](const auto& entry) {
    if (loop_.now() < entry.second.extended_at + tuning::kAbandonedDraftTime) return false;
    journal_.append(pool_change::discard_draft(entry.first));
    return true;
  });
}

// A host must be able to replace its catalog on a full node, or it could not start. The log's spare
// room, which follows the size of the state, holds the draft meanwhile.
Result<> Catalogs::find_room(OwnerId owner, const HeldCatalog& target,
                             const pb::CatalogUpdate& update) {
  const HeldCatalog& held = state_.catalog_of(owner);
  const bool is_draft = continues_draft(update) || is_unfinished(update);
  uint64_t growth = target.growth(update);
  uint64_t bytes =
      (has_base(update) || !is_draft ? target.encoded_bytes() + growth : update.ByteSizeLong());
  for (const auto& [other, pending] : pending_) {
    growth += pending.bytes;
    if (other == owner && !is_draft) bytes += pending.bytes;
  }
  uint64_t& fitted = fitted_bytes_.try_emplace(owner, held.encoded_bytes()).first->second;
  if (has_room_for(owner, growth)) {
    if (!is_unfinished(update)) fitted = growth > 0 ? bytes : std::min(fitted, bytes);
    return {};
  }
  const uint64_t in_drafts = is_draft ? state_.drafts().checkpoint_bytes() + growth : 0;
  const uint64_t overdraft =
      tuning::kCatalogOverdraftBytes + update.catalog().signature().ByteSizeLong();
  if (bytes > fitted + overdraft ||
      in_drafts > overdraft + state_.checkpoint_bytes() / tuning::kDraftOverdraftDivisor) {
    return fail(Code::no_space, "the pool node has no room for the catalog; add a pool node");
  }
  return {};
}

void Catalogs::note_pending(OwnerId owner, const pb::CatalogUpdate& update) {
  fences_.raise(owner, number_of(update).epoch, update.catalog().signature());
  pending_[owner].number = number_of(update);
  pending_[owner].bytes += update.ByteSizeLong();
}

void Catalogs::forget(OwnerId retired) {
  pending_.erase(retired);
  drafts_.erase(retired);
  fitted_bytes_.erase(retired);
}

Serial Catalogs::highest(OwnerId owner) const {
  if (state_.is_retired(owner)) return {Epoch{UINT64_MAX}, UINT64_MAX};
  const auto pending = pending_.find(owner);
  return pending == pending_.end() ? state_.catalog_of(owner).number() : pending->second.number;
}

}  // namespace tierswap
