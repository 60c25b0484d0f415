// Chooses which local extent to empty next, and how cold a page in it must be to leave for the
// pool. It looks at a bounded sample, so the work does not grow with the tier.
#pragma once

#include "host/tiers.h"

namespace tierswap {

struct Victim {
  ExtentId extent{};
  float coldest_to_stay = 0;
};

class VictimChooser {
 public:
  explicit VictimChooser(Tiers tiers) : tiers_(tiers), random_(tiers.loop.random()) {}

  // Empty if no extent is worth the work.
  std::optional<Victim> choose(const std::set<ExtentId>& taken);

 private:
  struct Candidate {
    const LocalLog::Extent* extent;
    std::vector<float> warmths;  // Of sampled pages that are live here; minus infinity if spare.
  };

  std::vector<Candidate> sample(const std::set<ExtentId>& taken);
  Candidate inspect(const LocalLog::Extent& extent);
  double share_to_demote(double spare_share) const;
  double gain(const Candidate& candidate, float coldest_to_stay, double share) const;

  Tiers tiers_;
  std::minstd_rand random_;
};

}  // namespace tierswap
