// A scenario that loads names only nodes that its cluster has.
#include <algorithm>
#include <fstream>

#include "bench/scenario.h"
#include "io/linux/scratch_folder.h"

using namespace tierswap;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const ScratchFolder folder;
  std::ofstream(folder / "fuzz.toml") << std::string(data, data + size);
  const Result<Scenario> scenario = load_scenario(folder / "fuzz.toml");
  if (!scenario) return 0;
  ensure(scenario->warmup <= scenario->duration && !scenario->groups.empty(), "it has a run");
  for (const GuestGroup& group : scenario->groups) {
    ensure(std::ranges::max(group.hosts) < scenario->cluster.hosts, "its guests have hosts");
  }
  for (const PlannedFault& fault : scenario->faults)
    ensure(!fault.nodes.empty(), "a fault has a target");
  return 0;
}
