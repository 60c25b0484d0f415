// Does one kind of work for pages, such as compressing them, in batches and on as many cores as
// they need. The VM's SwapDisk owns it, on the VM's thread.
//
// What arrives in one turn of the loop makes a batch. If that is all there is, the thread does it
// itself, which is sooner than waking a worker. Otherwise the workers do every batch. But all VMs
// share them, and another VM's reads of a hung drive may hold them all. So the thread takes back
// what they do not begin in time, and then does every batch until they have caught up.
#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "base/deferred.h"
#include "base/task.h"
#include "host/nbd/tuning.h"
#include "io/worker_scope.h"

namespace tierswap::nbd {

template <class Page>
class Batcher {
 public:
  // Any thread may call `work`, and several at once.
  Batcher(Loop& loop, WorkerScope& workers, std::function<void(std::span<Page>)> work)
      : loop_(loop), workers_(workers), work_(std::move(work)) {}

  // Returns the pages once the work has been done for them.
  Task<std::vector<Page>> process(std::vector<Page> pages) {
    if (open_ && open_->pages.size() + pages.size() > tuning::kNbdPagesPerBatch) offload();
    if (!open_) open_ = std::make_shared<Batch>();
    if (closing_.size() == 0) closing_.spawn(close_after_turn());
    const std::shared_ptr<Batch> batch = open_;
    const size_t first = batch->pages.size();
    std::ranges::move(pages, std::back_inserter(batch->pages));
    ++batch->waiting;
    const Deferred leave([&] { --batch->waiting; });
    co_await batch->waiters.emplace_back().future();
    std::ranges::move(std::span(batch->pages).subspan(first, pages.size()), pages.begin());
    co_return pages;
  }

 private:
  // It is shared, since a waiter may be cancelled while a worker has its pages.
  struct Batch {
    void finish() const {
      for (const Promise<>& waiter : waiters) waiter.set();
    }

    std::vector<Page> pages;
    std::vector<Promise<>> waiters;
    std::atomic<size_t> waiting = 0;     // Those that have not been cancelled.
    std::atomic<bool> is_taken = false;  // By a worker, or back by the thread.
  };

  Task<> close_after_turn() {
    while (open_) {
      co_await loop_.yield();
      if (offloaded_ > 0) co_return offload();
      const std::shared_ptr<Batch> batch = std::move(open_);
      work_(batch->pages);
      batch->finish();
    }
  }

  void offload() {
    if (taken_back_ > 0) return tasks_.spawn(do_here(std::move(open_)));
    ++offloaded_;
    offered_.push_back(open_);
    if (watching_.size() == 0) watching_.spawn(take_back_loop());
    workers_.post_to_worker([this, batch = std::move(open_)] {
      const bool is_ours = !batch->is_taken.exchange(true);
      if (is_ours) work_if_awaited(*batch);
      loop_.post_from_any_thread(workers_.guarded([this, batch, is_ours] {
        --offloaded_;
        if (is_ours) return batch->finish();
        --taken_back_;
      }));
    });
  }

  // A closed connection's budget is free again, so nothing else bounds what it leaves here.
  void work_if_awaited(Batch& batch) const {
    if (batch.waiting > 0) work_(batch.pages);
  }

  Task<> take_back_loop() {
    while (!offered_.empty()) {
      const std::vector<std::weak_ptr<Batch>> due = std::exchange(offered_, {});
      co_await loop_.sleep(tuning::kNbdWorkerPatience);
      for (const std::weak_ptr<Batch>& offer : due) {
        const std::shared_ptr<Batch> batch = offer.lock();
        if (!batch || batch->is_taken.exchange(true)) continue;
        ++taken_back_;
        tasks_.spawn(do_here(batch));
      }
    }
  }

  Task<> do_here(std::shared_ptr<Batch> batch) {
    co_await loop_.yield();
    work_if_awaited(*batch);
    batch->finish();
  }

  Loop& loop_;
  WorkerScope& workers_;
  std::function<void(std::span<Page>)> work_;
  std::shared_ptr<Batch> open_;
  size_t offloaded_ = 0;
  size_t taken_back_ = 0;  // Those of them that wait in the workers' queue only to be dropped.
  std::vector<std::weak_ptr<Batch>> offered_;
  Scope tasks_;
  Scope watching_;  // Empty unless a batch was offloaded lately.
  Scope closing_;   // Empty unless a batch is open.
};

}  // namespace tierswap::nbd
