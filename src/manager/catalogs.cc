#include "manager/catalogs.h"

#include "base/limits.h"
#include "base/rare_path.h"

namespace tierswap {
namespace {

// A byte of state takes up to this many in the log, and its reserve.
constexpr uint64_t kLogBytesPerByte = 4;
// Always accepted, so that an owner can let go of pages on a full node.
constexpr uint64_t kHarmlessGrowth = 256;
constexpr uint64_t kMaxCatalogBytes = kMaxMessageBytes - kMiB;

}  // namespace

Catalogs::Catalogs(Journal& journal, const PoolState& state, Fences& fences)
    : journal_(journal), state_(state), fences_(fences) {}

Result<> Catalogs::stage(OwnerId owner, const pb::CatalogUpdate& update) {
  const Serial number = decode(update.catalog().number());
  if (number <= highest(owner)) return {};
  if (has_base(update) && decode(update.base()) != highest(owner)) {
    rare_path<"catalogs: update without its base">();
    return fail(Code::conflict, "this node lacks the catalog's base; send the whole catalog");
  }
  const uint64_t room = journal_.free_extents() * journal_.extent_bytes() / kLogBytesPerByte;
  const HeldCatalog& held = state_.catalog_of(owner);
  const uint64_t growth = held.growth(update);
  if (held.encoded_bytes() + growth > kMaxCatalogBytes) {
    return fail(Code::no_space, "the catalog would not fit a message; give the host more shards");
  }
  if (growth > room + kHarmlessGrowth) {
    return fail(Code::no_space, "the pool node has no room for the catalog; add a pool node");
  }
  fences_.raise(owner, number.epoch);
  journal_.append(pool_change::catalog(owner, update));
  staged_[owner] = number;
  return {};
}

Serial Catalogs::highest(OwnerId owner) const {
  const auto staged = staged_.find(owner);
  return staged == staged_.end() ? state_.catalog_of(owner).number() : staged->second;
}

}  // namespace tierswap
