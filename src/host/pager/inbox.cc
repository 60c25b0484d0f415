#include "host/pager/inbox.h"

#include "base/trial.h"
#include "host/pager/tuning.h"

namespace tierswap {

Inbox::Inbox(Loop& loop, WorkerScope& workers, Reader reader)
    : loop_(loop), workers_(workers), reader_(std::move(reader)), woken_(loop) {
  tasks_.spawn(delivery_loop());
}

void Inbox::post(std::span<const Report> reports, bool urgent) {
  {
    const std::scoped_lock lock(mutex_);
    reports_.insert(reports_.end(), reports.begin(), reports.end());
    const bool timer_runs = std::exchange(ticks_left_, tuning::kInboxIdleIntervals) > 0;
    const bool can_wait = !urgent && timer_runs && reports_.size() < tuning::kInboxBatchReports;
    if (can_wait || std::exchange(loop_was_woken_, true)) return;
  }
  trial::note(trial::woke_loop, 1);
  workers_.post_to_loop([this] {
    deliver();
    woken_.notify();
  });
}

bool Inbox::is_full() const {
  const std::scoped_lock lock(mutex_);
  return reports_.size() >= tuning::kMaxInboxReports;
}

void Inbox::deliver() {
  std::vector<Report> reports;
  {
    const std::scoped_lock lock(mutex_);
    reports.swap(reports_);
    loop_was_woken_ = false;
  }
  reader_(reports);
}

bool Inbox::count_tick() {
  const std::scoped_lock lock(mutex_);
  return ticks_left_ > 0 && --ticks_left_ > 0;
}

// The timer stops once the guest is idle, so that it then costs nothing.
Task<> Inbox::delivery_loop() {
  for (;;) {
    co_await woken_.wait();
    do {
      co_await loop_.sleep(tuning::kInboxInterval);
      deliver();
    } while (count_tick());
  }
}

}  // namespace tierswap
