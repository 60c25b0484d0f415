#include "host/recovery/start_wait.h"

#include <spdlog/spdlog.h>

#include "format/remedy.h"

namespace tierswap {

void StartWait::set(std::string what, pb::Remedy remedy, std::string cost, pb::Remedy other_remedy,
                    std::string other_cost) {
  status_.set_waiting_for(std::move(what));
  status_.set_remedy(remedy);
  status_.set_cost_of_remedy(std::move(cost));
  status_.set_other_remedy(other_remedy);
  status_.set_cost_of_other_remedy(std::move(other_cost));
  if ((is_applied(pb::DISCARD_PAGES) || is_applied(pb::TRUST_CATALOG)) &&
      cost_of(status_, applied_) != applied_cost_) {
    spdlog::warn("the order has lapsed, since the host now waits for {}", status_.waiting_for());
    applied_ = pb::NO_REMEDY;
  }
}

Result<> StartWait::apply(pb::Remedy remedy, const std::optional<std::string>& seen_cost) {
  const std::optional<std::string> cost = cost_of(status_, remedy);
  if (!cost || (seen_cost && seen_cost != cost)) {
    return fail(Code::conflict, "that does not apply: the host waits for " + status_.waiting_for());
  }
  spdlog::warn("an operator has ended the wait for {}", status_.waiting_for());
  applied_ = remedy;
  applied_cost_ = *cost;
  changed_.notify();
  return {};
}

bool StartWait::take(pb::Remedy remedy) {
  if (!is_applied(remedy)) return false;
  forget_order();
  return true;
}

void StartWait::forget_order() {
  applied_ = pb::NO_REMEDY;
  set("its start to go on");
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
