// Which guests run on this host, and which have just ended and may be about to start again, as on a
// revert to a snapshot. Their VMs do not say so, since a guest that has been unpaged runs on
// without one. So this watches their launchers. It belongs to the control loop.
//
// A guest's record names its launcher for as long as the guest is recent, so the next daemon
// carries on.
#pragma once

#include <map>

#include "host/daemon/guest_records.h"
#include "io/signal.h"

namespace tierswap {

class RecentGuests {
 public:
  RecentGuests(Loop& loop, GuestRecords records);

  void note_start(const std::string& guest);  // Once its record has been written.
  void note_end(const std::string& guest);
  bool has_just_ended(const std::string& guest);
  std::set<std::string> running();

 private:
  void look();
  Task<> watch_loop();

  Loop& loop_;
  GuestRecords records_;
  std::map<std::string, ClientProcess> launchers_;
  std::map<std::string, Time> ends_;
  Signal noted_;
  Scope tasks_;
};

}  // namespace tierswap
