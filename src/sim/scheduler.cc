#include "sim/scheduler.h"

#include "sim/process.h"

namespace tierswap::sim {

bool Scheduler::step(Time limit) {
  Time earliest = kNever;
  size_t chosen = 0;
  for (size_t i = 0; i < processes_.size(); ++i) {
    if (const Time due = processes_[i]->next_due(); due < earliest) {
      earliest = due;
      chosen = i;
    }
  }
  now_ = std::max(now_, std::min(earliest, limit));
  if (earliest == kNever || earliest > limit) return false;

  fingerprint_ = std::rotl(fingerprint_, 7) * 31 + now_.time_since_epoch().count() + chosen;
  running_ = processes_[chosen];
  processes_[chosen]->run_next();
  running_ = nullptr;
  return true;
}

}  // namespace tierswap::sim
