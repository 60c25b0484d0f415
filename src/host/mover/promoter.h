// Brings pool pages back to local NVM, within a write budget, and never while swap-outs wait for
// room. A page that has only just left comes back only while such returns are a small share of all
// writes. The shard owns one, and only the shard's loop may use it.
#pragma once

#include <unordered_map>

#include "host/mover/move_batch.h"
#include "host/mover/tuning.h"
#include "host/store/page_writer.h"

namespace tierswap {

class Promoter {
 public:
  // A budget of zero turns promotion off.
  Promoter(Loop& loop, SegmentTable& segments, PageWriter& writer, const Journal& journal,
           uint64_t bytes_per_second, MoverStats& stats);

  // `contents` are the page's present ones. If anything is in the way, the page stays in the pool.
  Task<> promote(VmState& vm, PageNo page, PackedPage contents);
  // Within the ping-pong window.
  bool promoted_recently(Version version) const;

 private:
  bool take_from_budget(uint64_t bytes);
  bool has_pingpong_allowance();
  void remember(Version version);

  Loop& loop_;
  SegmentTable& segments_;
  PageWriter& writer_;
  const Journal& journal_;
  uint64_t bytes_per_second_;
  MoverStats& stats_;
  Time budget_spent_until_;  // The budget that accrued before this time has been used.
  double forfeited_pingpong_bytes_ = -tuning::kMaxPingPongBurstBytes;
  std::unordered_map<Version, Time> promoted_at_;
  std::deque<std::pair<Version, Time>> history_;  // Oldest first, for expiring `promoted_at_`.
};

}  // namespace tierswap
