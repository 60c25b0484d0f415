// Uses a swap space as a swap disk's front end does, only with less care: its requests overlap on
// the same pages, some have no patience, and some are destroyed in mid-flight. It goes with the
// daemon.
#pragma once

#include "io/loop.h"
#include "sim/checked_space.h"
#include "sim/guest_behavior.h"
#include "sim/vm_model.h"

namespace tierswap::sim {

class DiskGuest {
 public:
  DiskGuest(Loop& loop, Random& random, CheckedSpace& space, GuestBehavior& behavior);

 private:
  Task<> run();
  Task<> burst();
  Task<> request(PageNo page);
  Task<> give_up_on(Task<> request);
  Task<> fill();
  Task<> fill_from(PageNo& next);
  Task<Result<>> write(PageNo page, Duration patience);

  Loop& loop_;
  Random& random_;
  CheckedSpace& space_;
  GuestBehavior& behavior_;
  uint32_t pages_;
  Scope scope_;
};

}  // namespace tierswap::sim
