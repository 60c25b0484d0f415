// A guest whose processors load, store, unmap and free simulated memory, and check each page
// against what they last put there. It carries on through restarts of the daemon.
#pragma once

#include "sim/guest_behavior.h"
#include "sim/memory.h"

namespace tierswap::sim {

class MemoryGuest {
 public:
  MemoryGuest(World& world, Loop& daemon, uint32_t pages, GuestBehavior& behavior);

  const std::shared_ptr<Memory>& memory() const { return memory_; }

 private:
  struct Page {
    ContentId content = kZeros;
    uint32_t users = 0;  // No guest frees a page while it uses it, or uses one while it frees it.
    bool being_freed = false;
  };

  Task<> run(bool leads);
  Task<> burst();
  Task<> fill();
  Task<> touch(PageNo page, bool writes);
  Task<> free(PageRange pages);

  World& world_;
  GuestBehavior& behavior_;
  std::shared_ptr<Memory> memory_;
  std::vector<Page> pages_;
  Scope processors_;
};

}  // namespace tierswap::sim
