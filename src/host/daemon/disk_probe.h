// Notices that a host's disk fails or hangs on reads, even while the host is idle. It reads a
// random block now and then. A few bad blocks are no fault of the whole disk, and a fault is over
// as soon as the disk works again. It belongs to the shard's loop.
#pragma once

#include "host/shard/tuning.h"
#include "io/hang_watch.h"
#include "io/nvm.h"

namespace tierswap {

class DiskProbe {
 public:
  DiskProbe(Loop& loop, Nvm& nvm) : loop_(loop), nvm_(nvm) { scope_.spawn(probe_loop()); }

  // What is wrong, in words that follow "its disk". Empty while reads work.
  std::string fault() const;

 private:
  Task<> probe_loop();
  Task<bool> can_read();

  Loop& loop_;
  Nvm& nvm_;
  HangWatch hangs_{loop_, tuning::kHostDiskHangsAfter};
  Time reading_since_ = kNever;
  bool reads_fail_ = false;
  Scope scope_;
};

}  // namespace tierswap
