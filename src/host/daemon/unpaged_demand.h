// Follows the memory that this host's unpaged guests may yet take, and publishes it, so that none
// of it is lent: see host/pager/untouched_ram.h. It belongs to the control loop.
//
// A launcher announces its guest before QEMU starts, and waits until the loans are repaid. The
// census, which is repeated every second, finds any other.
#pragma once

#include <map>

#include "host/daemon/qemu_census.h"
#include "host/daemon/unpaged_ram.h"
#include "host/swap/client_process.h"

namespace tierswap {

class UnpagedDemand {
 public:
  UnpagedDemand(Loop& loop, QemuCensus& census);

  // It counts at once, and until the launcher's process has ended. It may be repeated.
  void announce(const ClientProcess& launcher, uint64_t ram_bytes);
  // Whether that guest may start, given a status from after its announcement. It is `unreachable`
  // while loans are being repaid, and `no_space` once that has stalled and its RAM does not fit.
  Result<> check_repaid(const ClientProcess& launcher, const pb::ShardStatus& shard);

 private:
  struct Start {
    ClientProcess launcher;
    uint64_t ram_bytes;
    UntouchedRam at_first;
    Time last_progress;
    uint64_t least_owed_bytes = UINT64_MAX;
  };

  struct Measured {
    uint64_t announced_bytes = 0;
    KnownBindings known;
    UntouchedRam ram;
  };
  using Guests = std::map<pid_t, Measured>;

  static Result<Guests> measure_again(const Guests& guests);
  uint64_t bytes_to_move_for(const Start& start, const pb::ShardStatus& shard) const;
  bool fits_as_it_is(const Start& start) const;
  void publish() const;
  Task<Result<>> measure_all();
  Task<> follow_loop();

  Loop& loop_;
  QemuCensus& census_;
  std::map<pid_t, Start> starts_;
  Guests measured_;
  Time expiry_ = Time::min();  // Of those measurements.
  Scope tasks_;
};

}  // namespace tierswap
