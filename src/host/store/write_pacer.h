// Slows swap-outs down as local NVM runs out of room, so that they never stop for long. The pool
// makes room a segment at a time, and none while a failure is being noticed. Without pacing, guests
// would take each portion at once, and then stand still until the next.
//
// In each interval the VMs may fill a fixed part of the room that is ready, in equal shares. So the
// room settles where guests take it as fast as it comes, and a VM that seldom writes never waits.
// The local tier owns it, and only the shard's loop may use it.
#pragma once

#include <list>
#include <map>

#include "base/ids.h"
#include "io/signal.h"

namespace tierswap {

class WritePacer {
 public:
  explicit WritePacer(Loop& loop) : loop_(loop), has_room_(loop) {}

  // How much of this room swap-outs can take without waiting long, if the last `paced` bytes
  // are paced. Evictions beyond that would only queue here.
  static uint64_t prompt_part(uint64_t room, uint64_t paced);

  // Counts the bytes against the VM's share, unless it has used that up.
  bool try_take(VmId vm, uint64_t bytes, uint64_t room);
  bool has_used_share(VmId vm) const;
  // Until this write's turn in a later interval, or until release() says that room is plentiful
  // again. The caller must then try to take its room before it waits for anything else.
  Task<> wait(VmId vm);
  void release() { has_room_.notify(); }
  // Whether it has held back writes in each interval, for longer than a burst explains.
  bool is_standing() const;

 private:
  Task<> resume_loop();

  Loop& loop_;
  Signal has_room_;
  Time interval_end_ = Time::min();
  uint64_t share_ = 0;
  std::map<VmId, uint64_t> taken_;  // In this interval.
  Time holding_since_;
  Time holding_until_ = Time::min();
  std::map<VmId, std::list<Promise<>>> waiters_;
  bool is_resuming_ = false;
  Scope scope_;
};

}  // namespace tierswap
