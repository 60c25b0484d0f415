// Keeps room on local NVM by emptying extents. Cleaning and demotion are one pass: spare copies are
// dropped, cold pages leave for the pool, and warm ones are appended again. Without the pool, all
// stay. A damaged record is never moved or given up: the rest of its extent is reused around it.
#pragma once

#include "host/mover/move_batch.h"
#include "host/mover/promoter.h"
#include "host/mover/victims.h"

namespace tierswap {

class Cleaner {
 public:
  Cleaner(Tiers tiers, Promoter& promoter);

 private:
  Task<> keep_room();
  Task<> clean(Victim victim);
  Task<MoveBatch> read_sound_records(ExtentId extent);
  Task<> rescue(MovedRecord cargo, MoveBatch& haul);
  Task<bool> reuse_around(ExtentId extent, std::vector<MovedRecord> damaged);
  Task<> demote_cold(const std::vector<MovedRecord>& cargo, float coldest_to_stay);
  Task<> rewrite_rest(const std::vector<MovedRecord>& cargo);

  Tiers tiers_;
  Promoter& promoter_;
  VictimChooser chooser_;
  uint32_t under_way_ = 0;
  std::set<ExtentId> taken_;  // Those under way, and those that are left alone for a while.
  Scope scope_;
};

}  // namespace tierswap
