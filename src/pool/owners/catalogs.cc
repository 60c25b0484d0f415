#include "pool/owners/catalogs.h"

#include "base/limits.h"
#include "base/rare_path.h"
#include "pool/owners/tuning.h"

namespace tierswap {
namespace {

// A whole catalog must fit one message, with room for what surrounds it.
constexpr uint64_t kMaxCatalogBytes = kMaxMessageBytes - kMiB;

}  // namespace

Catalogs::Catalogs(Journal& journal, const PoolState& state, Fences& fences, const Grants& grants)
    : journal_(journal), state_(state), fences_(fences), grants_(grants) {}

Result<> Catalogs::add(OwnerId owner, const pb::CatalogUpdate& update) {
  const Serial number = decode(update.catalog().number());
  if (number <= highest(owner)) return {};
  if (has_base(update) && decode(update.base()) != highest(owner)) {
    rare_path<"catalogs: update without its base">();
    return fail(Code::conflict, "this node lacks the catalog's base; send the whole catalog");
  }
  std::erase_if(pending_, [this](const auto& entry) {
    return entry.second.number <= state_.catalog_of(entry.first).number();
  });
  if (const auto found = find_room(owner, update); !found) return found;
  fences_.raise(owner, number.epoch);
  journal_.append(pool_change::catalog(owner, update));
  pending_[owner].number = number;
  pending_[owner].bytes += update.ByteSizeLong();
  return {};
}

Result<> Catalogs::find_room(OwnerId owner, const pb::CatalogUpdate& update) {
  const HeldCatalog& held = state_.catalog_of(owner);
  uint64_t growth = held.growth(update);
  uint64_t bytes = held.encoded_bytes() + growth;
  for (const auto& [other, pending] : pending_) {
    growth += pending.bytes;
    if (other == owner) bytes += pending.bytes;
  }
  if (bytes > kMaxCatalogBytes) {
    return fail(Code::no_space, "the catalog would not fit a message; give the host more NVM");
  }
  uint64_t& fitted = fitted_bytes_.try_emplace(owner, held.encoded_bytes()).first->second;
  if (Journal::room_for_state(growth) <= grants_.room_for_catalog(owner)) {
    fitted = growth > 0 ? bytes : std::min(fitted, bytes);
  } else if (bytes > fitted + tuning::kCatalogOverdraftBytes) {
    return fail(Code::no_space, "the pool node has no room for the catalog; add a pool node");
  }
  return {};
}

void Catalogs::forget(OwnerId retired) {
  pending_.erase(retired);
  fitted_bytes_.erase(retired);
}

Serial Catalogs::highest(OwnerId owner) const {
  if (state_.is_retired(owner)) return {Epoch{UINT64_MAX}, UINT64_MAX};
  const auto pending = pending_.find(owner);
  return pending == pending_.end() ? state_.catalog_of(owner).number() : pending->second.number;
}

}  // namespace tierswap
