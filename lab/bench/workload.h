// A scenario's guests, one by one, with their traces and page samples decoded. Guests are forked
// from the process that holds this, so they all share one copy.
#pragma once

#include <list>
#include <map>

#include "bench/scenario.h"
#include "replay/replayer.h"

namespace tierswap {

struct GuestSpec {
  uint32_t index = 0;   // Among the guests on this machine.
  uint32_t number = 0;  // Among all the scenario's.
  uint32_t host = 0;
  uint32_t group_index = 0;
  bool shares_memory = false;
  const GuestGroup* group = nullptr;
  const PageSample* sample = nullptr;
  Replay replay;

  std::string name() const { return "vm" + std::to_string(number); }
};

class Workload {
 public:
  // The scenario must outlive the workload.
  static Result<Workload> load(const Scenario& scenario);
  Workload(Workload&&) = default;

  const std::vector<GuestSpec>& guests() const { return guests_; }

 private:
  Workload() = default;

  Result<> load_inputs(const GuestGroup& group);
  const Trace& trace_for(const GuestGroup& group);

  std::map<std::filesystem::path, Trace> traces_;
  std::list<Trace> variants_;  // One for each group that changes its trace.
  std::map<std::filesystem::path, PageSample> samples_;
  std::vector<GuestSpec> guests_;
};

}  // namespace tierswap
