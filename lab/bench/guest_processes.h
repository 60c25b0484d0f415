// A run's guests, each a forked process, and the memory that they share with this one.
#pragma once

#include "bench/child.h"
#include "bench/service.h"
#include "replay/anonymous_memory.h"

namespace tierswap {

class GuestProcesses {
 public:
  // Events are recorded only in scenarios with faults, to keep their cost out of the others.
  GuestProcesses(const Scenario& scenario, const std::vector<GuestSpec>& guests);
  ~GuestProcesses() { stop(); }

  // Keeps the clock, the tallies and the events in files, taking up any that are there already.
  Result<> store_in(const std::filesystem::path& folder);

  // Each attaches, and then waits for the clock.
  Result<> fork(const GuestSpec& guest, const Service& service);
  // Fails if a guest has died of anything but a lost page.
  Result<> check_health();
  // Kills those that still run. A wait that is open counts up to the run's end.
  void stop();

  RunClock& clock() const { return clock_.as<RunClock>()[0]; }
  const std::vector<GuestSpec>& specs() const { return guests_; }
  pid_t process(const GuestSpec& guest) const { return children_[guest.index].pid(); }
  const Tally& tally(const GuestSpec& guest) const { return tallies_.as<Tally>()[guest.index]; }
  std::span<const Event> events(const GuestSpec& guest) const;
  Recorder recorder_of(const GuestSpec& guest) const;

 private:
  std::span<Event> room_for_events(const GuestSpec& guest) const;
  void start_afresh();

  const Scenario& scenario_;
  const std::vector<GuestSpec>& guests_;
  const uint64_t events_each_;
  AnonymousMemory clock_;
  AnonymousMemory tallies_;
  AnonymousMemory events_;
  std::vector<Child> children_;
};

}  // namespace tierswap
