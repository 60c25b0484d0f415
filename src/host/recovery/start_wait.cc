#include "host/recovery/start_wait.h"

#include <spdlog/spdlog.h>

namespace tierswap {

void StartWait::set(std::string what, pb::Remedy remedy, std::string cost) {
  if (is_applied(pb::DISCARD_PAGES) && cost != status_.cost_of_remedy()) {
    spdlog::warn("the order to discard pages has lapsed, since the host now waits for {}", what);
    applied_ = pb::NO_REMEDY;
  }
  status_.set_waiting_for(std::move(what));
  status_.set_remedy(remedy);
  status_.set_cost_of_remedy(std::move(cost));
}

Result<> StartWait::apply(pb::Remedy remedy, const std::optional<std::string>& seen_cost) {
  if (remedy == pb::NO_REMEDY || remedy != status_.remedy() ||
      (seen_cost && *seen_cost != status_.cost_of_remedy())) {
    return fail(Code::conflict, "that does not apply: the host waits for " + status_.waiting_for());
  }
  spdlog::warn("an operator has ended the wait for {}", status_.waiting_for());
  applied_ = remedy;
  changed_.notify();
  return {};
}

bool StartWait::take(pb::Remedy remedy) {
  if (!is_applied(remedy)) return false;
  applied_ = pb::NO_REMEDY;
  set("its start to go on");
  return true;
}

Task<bool> StartWait::unless_applied(pb::Remedy remedy, Task<> work) {
  bool done = false;
  Scope scope;
  if (!is_applied(remedy)) scope.spawn(run(std::move(work), done));
  while (!done && !is_applied(remedy)) co_await changed_.wait();
  co_return done;
}

Task<> StartWait::run(Task<> work, bool& done) {
  co_await work;
  done = true;
  changed_.notify();
}

}  // namespace tierswap
