#include "registry/retirement_watch.h"

#include <fmt/core.h>

#include "base/rare_path.h"
#include "registry/tuning.h"

namespace tierswap {

Future<> halt_as_retired(Machine machine, const std::string& node) {
  rare_path<"registry: a retired node stops">();
  // Without the marker, the next start cannot serve before it has heard from etcd.
  machine.rollback_marker.erase();
  const std::string role = node.substr(0, node.find('/'));
  return machine.loop.halt(fmt::format(
      "{0} was retired with `tierswap {1} rm` and can never rejoin the cluster; its disk is left "
      "as it is. Disable this service, or use `tierswap {1} add` to bring the machine back under a "
      "new number with an empty disk",
      node, role));
}

RetirementWatch::RetirementWatch(Machine machine, std::string node) : checked_(machine.loop) {
  scope_.spawn(check_loop(machine, std::move(node)));
}

Task<> RetirementWatch::check_loop(Machine machine, std::string node) {
  for (Registry registry(machine.etcd);;
       co_await machine.loop.sleep(tuning::kRetirementCheckInterval)) {
    const Result<Roster> roster = co_await registry.roster();
    if (roster && roster->retired.contains(node)) co_await halt_as_retired(machine, node);
    checked_.notify();
  }
}

}  // namespace tierswap
