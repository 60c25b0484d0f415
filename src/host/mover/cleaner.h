// Keeps room on local NVM by emptying extents. Cleaning and demotion are one pass: spare copies are
// dropped, cold pages leave for the pool, and warm ones are appended again. Without the pool, all
// stay.
#pragma once

#include "host/mover/cargo.h"
#include "host/mover/promoter.h"
#include "host/mover/victims.h"

namespace tierswap {

class Cleaner {
 public:
  Cleaner(Tiers tiers, Promoter& promoter);

 private:
  Task<> keep_room();
  Task<> clean(Victim victim);
  Task<std::vector<Cargo>> sound_records(ExtentId extent, ByteView bytes);
  Task<> give_up_if_corrupt(Cargo cargo);
  Task<> demote_cold(const std::vector<Cargo>& cargo, float coldest_to_stay);
  void rewrite_rest(const std::vector<Cargo>& cargo);

  Tiers tiers_;
  Promoter& promoter_;
  VictimChooser chooser_;
  std::set<ExtentId> under_way_;
  Scope scope_;
};

}  // namespace tierswap
