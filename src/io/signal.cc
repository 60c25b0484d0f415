#include "io/signal.h"

#include "base/deferred.h"

namespace tierswap {

Task<> Signal::wait(Time deadline) {
  if (!waiters_) waiters_ = std::make_shared<Waiters>();
  const Promise<> woken;
  const auto position = waiters_->insert(waiters_->end(), woken);
  std::optional<TimerId> timer;
  if (deadline != kNever) timer = loop_.at(deadline, [woken] { woken.set(); });
  const Deferred leave([&, &loop = loop_, waiters = waiters_] {
    waiters->erase(position);
    if (timer) loop.cancel(*timer);
  });
  co_await woken.future();
}

void Signal::notify() {
  if (!waiters_ || waiters_->empty()) return;
  loop_.post([waiters = std::exchange(waiters_, nullptr)] {
    while (!waiters->empty()) Promise<>(waiters->front()).set();
  });
}

}  // namespace tierswap
