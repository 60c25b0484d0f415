#include "sim/scheduler.h"

#include "sim/process.h"

namespace tierswap::sim {

bool Scheduler::step(Time limit) {
  const auto [earliest, number] = turns_.empty() ? Turn{kNever, 0} : turns_.begin()->first;
  now_ = std::max(now_, std::min(earliest, limit));
  if (earliest == kNever || earliest > limit) return false;

  fingerprint_ = std::rotl(fingerprint_, 7) * 31 + now_.time_since_epoch().count() + number;
  Process* const chosen = turns_.begin()->second;
  running_ = chosen;
  chosen->run_next();
  running_ = nullptr;
  return true;
}

}  // namespace tierswap::sim
