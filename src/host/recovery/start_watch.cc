#include "host/recovery/start_watch.h"

#include "host/recovery/tuning.h"
#include "io/signal.h"

namespace tierswap {
namespace {

Task<> report_end(Task<> work, Promise<bool> outcome) {
  co_await work;
  outcome.set(true);
}

}  // namespace

Task<bool> StartWatch::run_within(uint64_t era, Epoch epoch, Task<> work) {
  const Promise<bool> outcome;
  Scope watching;
  watching.spawn(watch(era, epoch, outcome));
  working_.emplace().spawn(report_end(std::move(work), outcome));
  const bool has_ended = co_await outcome.future();
  if (!has_ended) working_.reset();
  co_return has_ended;
}

Task<> StartWatch::watch(uint64_t era, Epoch epoch, Promise<bool> outcome) {
  for (Signal timer(machine_.loop);;) {
    co_await timer.wait_for(tuning::kStartWatchInterval);
    Result<StoredRoot> stored = co_await read_root(machine_, owner_);
    if (!stored) continue;
    if (stored->era.id() != era || Epoch{stored->root.epoch()} < epoch) break;
    if (calls_for_rival(stored->root, epoch, owner_.machine))
      co_await claim_root(machine_, owner_, std::move(*stored));
  }
  machine_.loop.post([outcome] { outcome.set(false); });
}

}  // namespace tierswap
