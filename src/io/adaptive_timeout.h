// How long to wait for an answer before asking somebody else. It follows the answers' mean time and
// spread, as TCP's timeout does: asking twice helps when one node is slow, but when all are, it is
// what keeps them so.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace tierswap {

class AdaptiveTimeout {
 public:
  AdaptiveTimeout(Duration least, Duration most) : least_(least), most_(most) {}

  // One answer that was held up for long says little about the next.
  void note_answer(Duration took) {
    took = std::min(took, 2 * get());
    spread_ += (std::chrono::abs(took - mean_) - spread_) / 4;
    mean_ += (took - mean_) / 8;
  }

  Duration get() const { return std::clamp(2 * mean_ + 4 * spread_, least_, most_); }

 private:
  Duration least_;
  Duration most_;

  Duration mean_{};
  Duration spread_{};
};

}  // namespace tierswap
