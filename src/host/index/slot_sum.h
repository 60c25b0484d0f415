// Binds a catalog's entry to what its current slots hold. A refill puts other records into a slot,
// and a pool node can keep the former ones, whose tags stay right (journal/701).
//
// Each current slot gives a term, and the shard keeps their sum for each segment. Only a tag of
// that sum leaves the host. A node that saw the sums could work out the terms, and search for
// former slots that add up to the same. Any thread may use this.
#pragma once

#include "host/index/page_table.h"

namespace tierswap {

class SlotSummer {
 public:
  explicit SlotSummer(const SlotKey& key);

  // For an entry in the pool. A version belongs to one page, so the page's number is not needed.
  uint64_t term(PageEntry entry) const;
  uint32_t tag(Serial segment, uint64_t sum) const;

 private:
  SlotKey key_;
  uint64_t seed_;
};

}  // namespace tierswap
