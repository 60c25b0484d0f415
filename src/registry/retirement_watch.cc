#include "registry/retirement_watch.h"

#include <fmt/core.h>

#include "base/rare_path.h"

namespace tierswap {
namespace {

constexpr Duration kCheckEvery = 1s;

}  // namespace

Future<> halt_as_retired(Machine machine, const std::string& node) {
  rare_path<"registry: a retired node stops">();
  machine.rollback_marker
      .erase();  // Without it, the next start cannot serve before it has heard etcd.
  const std::string role = node.substr(0, node.find('/'));
  return machine.loop.halt(fmt::format(
      "{0} was retired with `tierswap {1} rm` and can never rejoin the cluster; its disk is left "
      "as it is. Disable this service, or use `tierswap {1} add` to bring the machine back under a "
      "new number with an empty disk",
      node, role));
}

RetirementWatch::RetirementWatch(Machine machine, std::string node) : checked_(machine.loop) {
  scope_.spawn(keep_checking(machine, std::move(node)));
}

Task<> RetirementWatch::keep_checking(Machine machine, std::string node) {
  for (Registry registry(machine.etcd);; co_await machine.loop.sleep(kCheckEvery)) {
    const Result<Roster> roster = co_await registry.roster();
    if (roster && roster->retired.contains(node)) co_await halt_as_retired(machine, node);
    checked_.notify();
  }
}

}  // namespace tierswap
