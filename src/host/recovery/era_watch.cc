#include "host/recovery/era_watch.h"

#include "host/recovery/tuning.h"
#include "io/signal.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

Task<> report_end(Task<> work, Promise<bool> outcome) {
  co_await work;
  outcome.set(true);
}

}  // namespace

Task<bool> EraWatch::run_within(uint64_t era, Task<> work) {
  const Promise<bool> outcome;
  Scope watching;
  watching.spawn(watch(era, outcome));
  working_.emplace().spawn(report_end(std::move(work), outcome));
  const bool has_ended = co_await outcome.future();
  if (!has_ended) working_.reset();
  co_return has_ended;
}

Task<> EraWatch::watch(uint64_t era, Promise<bool> outcome) {
  Registry registry(machine_.etcd);
  for (Signal timer(machine_.loop);;) {
    co_await timer.wait_for(tuning::kEraPollInterval);
    if (const Result<pb::Era> now = co_await registry.era(); now && now->id() != era) break;
  }
  machine_.loop.post([outcome] { outcome.set(false); });
}

}  // namespace tierswap
