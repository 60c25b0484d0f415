// The cleaner's policy: which local extent to empty next, and how cold a page in it must be to be
// demoted. It does no I/O, and looks at a bounded sample, so its work does not grow with the tier.
#pragma once

#include "host/pool_client/pool_room.h"
#include "host/store/local_log.h"

namespace tierswap {

struct Victim {
  ExtentId extent{};
  float min_warmth_to_stay = 0;
};

class VictimChooser {
 public:
  VictimChooser(Loop& loop, Index& index, const LocalLog& local, const PoolRoom& pool_room)
      : loop_(loop), index_(index), local_(local), pool_room_(pool_room), random_(loop.random()) {}

  // Empty if no extent is worth the work.
  Task<std::optional<Victim>> choose(const std::set<ExtentId>& excluded);

 private:
  struct Candidate {
    ExtentId id{};
    uint32_t written_bytes = 0;
    uint64_t close_sequence = 0;
    // Of the sampled pages that are live here: how many are swap-cache copies, and how warm each of
    // the others is.
    uint32_t swap_cache_copies = 0;
    std::vector<float> warmths;
  };
  // Which pages count as cold.
  struct Threshold {
    float min_warmth_to_stay;
    double cold_share;
  };

  Task<std::vector<Candidate>> sample(const std::set<ExtentId>& excluded);
  std::optional<Victim> choose_among(const std::vector<Candidate>& candidates) const;
  Candidate inspect(const LocalLog::Extent& extent);
  Threshold cold_threshold(const std::vector<Candidate>& candidates) const;
  double share_to_demote(const std::vector<Candidate>& candidates) const;
  double gain(const Candidate& candidate, Threshold threshold, double swap_cache_weight = 1) const;
  double merit(const Candidate& candidate, Threshold threshold) const;

  Loop& loop_;
  Index& index_;
  const LocalLog& local_;
  const PoolRoom& pool_room_;
  std::minstd_rand random_;
};

}  // namespace tierswap
