// Records in the registry which pool slots a catalog has left out for a change that is being
// refused.
//
// Such a catalog may be in the pool whether or not the shard has heard so. A recovery that went by
// it would take the pages for overwritten. While the pool is out of reach no later catalog can
// correct that, so the registry stands in: a recovery that finds no later catalog adds these slots
// back.
//
// An entry stays true for ever, because its pages change only after a higher catalog is on two
// nodes.
#pragma once

#include "format/catalog.pb.h"
#include "host/pool_client/withholding.h"
#include "registry/registry.h"

namespace tierswap {

class RefusalLog {
 public:
  RefusalLog(Loop& loop, Registry registry, OwnerId owner);

  // Returns once the slots are in a catalog after `last_made`, or in the registry. That takes for
  // as long as neither can be reached.
  Task<> restore(std::vector<SlotName> slots, Serial last_made);

  void note_acknowledged(Serial catalog);

 private:
  using Entries =
      std::map<std::pair<Serial, Serial>, std::set<uint32_t>>;  // By catalog and segment.

  Task<> keep_writing();
  void merge(const Entries& entries, pb::RefusalRecord& record) const;

  Loop& loop_;
  Registry registry_;
  OwnerId owner_;
  Entries unwritten_;
  Serial acknowledged_;
  uint64_t added_ = 0;
  uint64_t written_ = 0;
  Signal wanted_;
  Signal restored_;
  Scope scope_;
};

// Adds to a recovered catalog the slots that the record shows to be current.
void apply_refusals(const pb::RefusalRecord& record, pb::Catalog& catalog);

}  // namespace tierswap
