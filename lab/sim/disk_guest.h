// A guest with a swap disk, which calls the swap space as the NBD server does but more roughly: its
// requests overlap on the same pages, some have very short timeouts, and some are cancelled in
// mid-flight. It is destroyed with the daemon.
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
  Task<bool> read_directly(PageNo page);
  Task<> give_up_on(Task<> request);
  Task<> write_run(PageNo first, Duration timeout);
  Task<> fill();
  Task<> fill_from(PageNo& next);
  Task<Result<>> write(PageNo page, Duration timeout);

  Loop& loop_;
  Random& random_;
  CheckedSpace& space_;
  GuestBehavior& behavior_;
  uint32_t pages_;
  Scope scope_;
};

}  // namespace tierswap::sim
