// Makes a shard's catalogs from its segment table, and the updates that take a witness to the
// latest. It does no I/O. The ledger owns it, on the shard's loop.
//
// Every catalog leaves out all slots that have died so far, so none lists two versions of a page,
// or the pages of two guests of a VM.
#pragma once

#include <deque>

#include "format/catalog_digest.h"
#include "format/catalog_update.h"
#include "host/index/index.h"
#include "io/signer.h"

namespace tierswap {

class CatalogMaker {
 public:
  CatalogMaker(Loop& loop, Signer& signer, Index& index, Epoch epoch, uint32_t part_segments);

  // Gives each catalog its Catalog.horizon.
  std::function<Serial()> horizon = [] { return Serial{}; };
  // Called for each changed segment that a catalog shows to be empty.
  std::function<void(const Segment&)> on_empty = [](const Segment&) {};

  // Digests the segments in slices, or the first catalog of a large table would hold the loop.
  Task<> prepare();

  // Makes a catalog unless the last one is current, and returns its count within the epoch.
  uint64_t update();
  uint64_t made() const { return made_; }
  Time made_at() const { return made_at_; }
  // Call update() just before.
  pb::CatalogUpdate update_for(CatalogCursor cursor);

  // How many drops (host/index/drop_list.h) this catalog is known to have left out.
  uint64_t drops_omitted_by(uint64_t catalog) const;
  // An upper bound on the pages that a recovery would find for a memory VM, dead ones included.
  uint64_t listed_pages(VmId vm) const;
  // Two nodes have this catalog.
  void note_stored(uint64_t catalog);

 private:
  void note_entry(Serial name);
  void describe(const Segment& segment, pb::Catalog::Segment& entry) const;

  struct Listed {
    uint64_t pages = 0;
    uint64_t up_to_catalog = 0;
  };

  Loop& loop_;
  Signer& signer_;
  Index& index_;
  SegmentTable& segments_;
  const Epoch epoch_;
  const uint32_t part_segments_;
  CatalogHistory history_;
  SentEntries entries_;
  pb::Catalog head_;
  uint64_t made_ = 0;
  Time made_at_;
  std::deque<std::pair<uint64_t, uint64_t>> omitted_drops_;  // By the catalog that first did so.
  std::map<VmId, std::deque<Listed>> listed_;                // Each with fewer pages than the last.
};

}  // namespace tierswap
