// One catalog for each owner, as a part of the PoolState. A node has one table for its catalogs,
// and one for its drafts. No call takes time in proportion to a catalog.
#pragma once

#include "format/pool.pb.h"
#include "pool/store/held_catalog.h"

namespace tierswap {

class CatalogTable {
 public:
  explicit CatalogTable(uint32_t part_segments) : part_segments_(part_segments) {}

  uint32_t part_segments() const { return part_segments_; }
  const std::map<OwnerId, HeldCatalog>& all() const { return catalogs_; }
  const HeldCatalog& of(OwnerId owner) const;  // An empty one if there is none.

  // An update without a base replaces the owner's catalog.
  void apply(const pb::PoolChange::Catalog& change);
  void take_from(CatalogTable& other, OwnerId owner);
  void erase(OwnerId owner);
  void free_erased(size_t segments);  // At most so many.

  void begin_checkpoint() { checkpointed_.reset(); }
  std::optional<pb::PoolChange::Catalog> next_checkpoint_piece();
  void resume_checkpoint(const pb::PoolChange::Catalog& piece);
  void skip_checkpoint() { checkpointed_ = {OwnerId{UINT32_MAX}, {}}; }
  uint64_t checkpoint_bytes() const { return checkpoint_bytes_; }

 private:
  std::optional<HeldCatalog> take(OwnerId owner);

  uint32_t part_segments_;
  std::map<OwnerId, HeldCatalog> catalogs_;
  std::deque<HeldCatalog> erased_;
  uint64_t checkpoint_bytes_ = 0;
  // The owner and the `up_to` of the checkpoint's last piece.
  std::optional<std::pair<OwnerId, Serial>> checkpointed_;
};

}  // namespace tierswap
