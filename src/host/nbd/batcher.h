// Does one kind of work for pages, such as compressing them, in batches and on as many cores as
// they need. The VM's SwapDisk owns it, on the VM's thread.
//
// What arrives in one turn of the loop makes a batch. If that is all there is, the thread does it
// itself, which is sooner than waking a worker. Otherwise the workers do every batch.
#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "base/deferred.h"
#include "base/task.h"
#include "host/nbd/tuning.h"
#include "io/worker_scope.h"
#include "base/trial.h"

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
    std::atomic<size_t> waiting = 0;  // Those that have not been cancelled.
  };

  Task<> close_after_turn() {
    while (open_) {
      co_await loop_.yield();
      if (offloaded_ > 0 || (trial::on(1) && requires(Page p) { p.salt; })) co_return offload();
      const std::shared_ptr<Batch> batch = std::move(open_);
      work_(batch->pages);
      batch->finish();
    }
  }

  void offload() {
    ++offloaded_;
    workers_.post_to_worker([this, batch = std::move(open_)] {
      // A closed connection's budget is free again, so nothing else bounds what it leaves here.
      if (batch->waiting > 0) work_(batch->pages);
      loop_.post_from_any_thread(workers_.guarded([this, batch] {
        --offloaded_;
        batch->finish();
      }));
    });
  }

  Loop& loop_;
  WorkerScope& workers_;
  std::function<void(std::span<Page>)> work_;
  std::shared_ptr<Batch> open_;
  size_t offloaded_ = 0;
  Scope closing_;  // Empty unless a batch is open.
};

}  // namespace tierswap::nbd
