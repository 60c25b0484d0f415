// The highest epoch that this node has seen from each owner. Requests from a lower one come from a
// daemon that has been replaced, and are refused.
//
// Invariant: a higher epoch takes effect at once, and is in the journal ahead of anything done
// under it.
#pragma once

#include "pool/store/changes.h"

namespace tierswap {

class Fences {
 public:
  Fences(Journal& journal, const PoolState& state) : journal_(journal), highest_(state.fences()) {}

  // Returns the highest epoch, which is `epoch` unless that one is fenced.
  Epoch raise(OwnerId owner, Epoch epoch) {
    Epoch& highest = highest_[owner];
    if (epoch > highest) {
      highest = epoch;
      journal_.append(pool_change::fence(owner, epoch));
    }
    return highest;
  }

  void forget(OwnerId retired) { highest_.erase(retired); }

 private:
  Journal& journal_;
  std::map<OwnerId, Epoch> highest_;
};

}  // namespace tierswap
