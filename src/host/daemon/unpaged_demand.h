// The memory that this host's unpaged guests may yet take: their RAM, less what they hold. They
// take it faster than paged guests can swap out, so none of it is lent. It belongs to the control
// loop.
//
// A launcher announces its guest before QEMU starts, and waits until the loans are repaid. From
// then on, and for guests that began under an earlier daemon, the census is repeated while there is
// one.
#pragma once

#include <map>

#include "host/daemon/qemu_census.h"
#include "host/swap/client_process.h"

namespace tierswap {

class UnpagedDemand {
 public:
  UnpagedDemand(Loop& loop, QemuCensus& census);

  // That of this process's daemon. Any thread may call it.
  static uint64_t bytes();

  // It counts at once, and until the launcher has become a QEMU or has ended. It may be repeated.
  void announce(const ClientProcess& launcher, uint64_t ram_bytes);

 private:
  struct Start {
    ClientProcess launcher;
    uint64_t ram_bytes;
  };

  void publish() const;
  Task<> follow_loop();

  Loop& loop_;
  QemuCensus& census_;
  std::map<pid_t, Start> starts_;
  std::map<pid_t, uint64_t> untouched_bytes_;  // Of the unpaged guests in the last census.
  Signal announced_;
  Scope tasks_;
};

}  // namespace tierswap
