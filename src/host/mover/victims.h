// Chooses which local extent to empty next, and how cold a page in it must be to leave for the
// pool. It looks at a bounded sample, so the work does not grow with the tier.
#pragma once

#include "host/store/tiers.h"

namespace tierswap {

struct Victim {
  ExtentId extent{};
  float coldest_to_stay = 0;
};

class VictimChooser {
 public:
  explicit VictimChooser(Tiers tiers) : tiers_(tiers), random_(tiers.loop.random()) {}

  // Empty if no extent is worth the work.
  Task<std::optional<Victim>> choose(const std::set<ExtentId>& taken);

 private:
  struct Candidate {
    ExtentId id{};
    uint32_t written_bytes = 0;
    uint64_t closings_before = 0;
    std::vector<float> warmths;  // Of sampled pages that are live here, and not spare.
    uint32_t spare = 0;
  };
  // Which pages count as cold.
  struct Bar {
    float coldest_to_stay;
    double share;
  };

  Task<std::vector<Candidate>> sample(const std::set<ExtentId>& taken);
  std::optional<Victim> choose_among(const std::vector<Candidate>& candidates) const;
  Candidate inspect(const LocalLog::Extent& extent);
  Bar set_bar(const std::vector<Candidate>& candidates) const;
  double share_to_demote(const std::vector<Candidate>& candidates) const;
  double gain(const Candidate& candidate, Bar bar, double of_a_spare = 1) const;
  double merit(const Candidate& candidate, Bar bar) const;

  Tiers tiers_;
  std::minstd_rand random_;
};

}  // namespace tierswap
