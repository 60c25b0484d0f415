// Takes a draining node out of the pool. Repair hands its segments over; when none is left, this
// puts every catalog on two nodes that stay, and only then tells the registry that the node has
// left.
#pragma once

#include "pool/manager/catch_up.h"
#include "pool/manager/scrub.h"

namespace tierswap {

class Drain {
 public:
  Drain(Holdings& node, CatchUp& catch_up, const Scrub& scrub)
      : node_(node), catch_up_(catch_up), scrub_(scrub) {}
  void start() { scope_.spawn(keep_watching()); }

  // What stands in the way, in an operator's words. Empty unless the node is draining.
  const std::string& obstacle() const { return obstacle_; }

 private:
  Task<> keep_watching();
  Task<Result<>> try_to_leave();
  Task<Result<>> check_nothing_was_lost();
  Task<Result<>> hand_over(OwnerId owner);

  Holdings& node_;
  CatchUp& catch_up_;
  const Scrub& scrub_;
  std::string obstacle_;
  Scope scope_;
};

}  // namespace tierswap
