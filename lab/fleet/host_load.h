// The work that one emulated host offers. It belongs to that host's loop.
//
// The load is an open loop: work falls due at random, at a fixed mean rate, whether or not earlier
// work has finished. What cannot start within the deadline is dropped, and so is not done.
#pragma once

#include <deque>
#include <random>

#include "fleet/checked_vm.h"
#include "replay/run_clock.h"

namespace tierswap {

class HostLoad {
 public:
  HostLoad(Loop& loop, std::deque<CheckedVm>& vms, const HostShape& shape,
           const FleetOptions& options, const RunClock& clock, GeneratorFigures& figures);

  // Writes more than local NVM holds, so that the rest goes to the pool.
  Task<> fill();
  // Offers work until the clock's end, and waits for it.
  Task<> run();
  Task<> check_sample();  // Of all the pages.

 private:
  struct Stream {
    Work work;
    uint32_t pages_a_second;
    uint32_t batch;  // Pages that fall due together.
    // Behind a second's work, more could not be done in time.
    uint32_t max_pages_in_flight = pages_a_second;
    uint32_t pages_in_flight = 0;
  };
  struct Arrival {
    Time due;
    Time seen;  // Later, if the generator woke late. Latency counts from here.
  };
  struct Target {
    CheckedVm* vm;
    PageNo page;
  };
  struct Ring {
    uint32_t written = 0;  // Both count on past the ring's end.
    uint32_t freed = 0;
  };

  Task<Done> offer(Stream stream);
  // These return how many pages they have started, which may be none while pages are busy.
  uint32_t start(Stream& stream, Arrival arrival, uint32_t most);
  uint32_t start_storm(Stream& stream, Arrival arrival, uint32_t most);
  Task<> track(Stream& stream, Arrival arrival, uint32_t pages, Task<uint32_t> work);
  std::optional<Target> pick(Work work, CheckedVm* within);
  std::vector<PageNo> storm_pages(uint32_t from, uint32_t count) const;
  Time write_deadline() const;

  Loop& loop_;
  std::deque<CheckedVm>& vms_;
  const HostShape& shape_;
  const FleetOptions& options_;
  const RunClock& clock_;
  GeneratorFigures& figures_;
  std::mt19937_64 random_;
  std::vector<Ring> rings_;  // Of each VM.
  Scope in_flight_;
};

}  // namespace tierswap
