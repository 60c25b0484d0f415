#include "pool/store/catalog_table.h"

namespace tierswap {
namespace {

// An upper bound on what a checkpoint's piece holds beside the head and the segments.
constexpr uint64_t kBytesPerPiece = 64;

uint64_t bytes_in_checkpoint(const HeldCatalog& catalog) {
  return catalog.encoded_bytes() + catalog.max_pieces() * kBytesPerPiece;
}

}  // namespace

const HeldCatalog& CatalogTable::of(OwnerId owner) const {
  static const HeldCatalog none;
  const auto found = catalogs_.find(owner);
  return found == catalogs_.end() ? none : found->second;
}

// A replay that begins at a checkpoint may meet a difference before the catalog's pieces. They then
// bring the other segments.
void CatalogTable::apply(const pb::PoolChange::Catalog& change) {
  const OwnerId owner{change.owner()};
  if (!has_base(change.update())) erase(owner);
  const auto [at, is_new] = catalogs_.try_emplace(owner, part_segments_);
  if (!is_new) checkpoint_bytes_ -= bytes_in_checkpoint(at->second);
  at->second.apply(change.update());
  checkpoint_bytes_ += bytes_in_checkpoint(at->second);
}

void CatalogTable::take_from(CatalogTable& other, OwnerId owner) {
  std::optional<HeldCatalog> catalog = other.take(owner);
  if (!catalog) return;
  erase(owner);
  checkpoint_bytes_ += bytes_in_checkpoint(*catalog);
  catalogs_.emplace(owner, std::move(*catalog));
}

void CatalogTable::erase(OwnerId owner) {
  if (auto catalog = take(owner)) erased_.push_back(std::move(*catalog));
}

std::optional<HeldCatalog> CatalogTable::take(OwnerId owner) {
  const auto taken = catalogs_.extract(owner);
  if (!taken) return {};
  checkpoint_bytes_ -= bytes_in_checkpoint(taken.mapped());
  return std::move(taken.mapped());
}

void CatalogTable::free_erased(size_t segments) {
  if (!erased_.empty() && erased_.back().free(segments)) erased_.pop_back();
}

std::optional<pb::PoolChange::Catalog> CatalogTable::next_checkpoint_piece() {
  auto next = catalogs_.begin();
  Serial after;
  if (checkpointed_) {
    const auto [owner, up_to] = *checkpointed_;
    next = up_to == Serial{} ? catalogs_.upper_bound(owner) : catalogs_.lower_bound(owner);
    if (next != catalogs_.end() && next->first == owner) after = up_to;
  }
  if (next == catalogs_.end()) return {};
  pb::PoolChange::Catalog piece;
  piece.set_owner(std::to_underlying(next->first));
  *piece.mutable_update() = next->second.piece(after);
  resume_checkpoint(piece);
  return piece;
}

void CatalogTable::resume_checkpoint(const pb::PoolChange::Catalog& piece) {
  checkpointed_ = {OwnerId{piece.owner()}, decode(piece.update().up_to())};
}

}  // namespace tierswap
