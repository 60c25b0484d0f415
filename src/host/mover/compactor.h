// Reclaims pool space: gathers the live records of the segments that a SourceChooser names into a
// new one. A segment stays as it is while no node has a good copy of one of its live records.
#pragma once

#include "host/mover/move_batch.h"
#include "host/mover/sources.h"

namespace tierswap {

class Compactor {
 public:
  explicit Compactor(Tiers tiers);

 private:
  Task<> keep_compacting();
  Task<> keep_probing_damaged();
  Task<bool> compact(std::vector<Serial> names);
  Task<bool> publish();
  Task<Result<>> collect(Serial name, MoveBatch& haul);
  Task<Result<ByteView>> read(Serial name, uint32_t offset, uint32_t length,
                              const MovedRecord* expected, MoveBatch& haul);

  Tiers tiers_;
  SourceChooser chooser_;
  uint32_t refusals_ = 0;  // In a row.
  Scope scope_;
};

}  // namespace tierswap
